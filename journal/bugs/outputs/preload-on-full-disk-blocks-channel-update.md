# A preload on a full disk blocked a channel's update

Case `preload_on_full_disk_blocks_channel_update`, found by an independent model tester (clients and libraries).

**Symptom.** On a full XFS volume, every fetch of a small hotfix by its channel exited 6, whereas the fetch by name erased the preload and succeeded.

**Cause.** The channel's record is saved before the output sees the version, so its error never led to the erasure.

**Fix.** While the save fails for lack of space, the fetch cuts 1 MiB from the preload's largest file, at most 8 times. Erasing the whole preload was rejected,
because only the later space check knows whether that helps.

**Cost.** The installation of the preloaded version downloads those MiB again.

**Tests.** The case.
