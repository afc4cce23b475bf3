# A run of 968c958 left a stale witness

Case `released_run_leaves_stale_witness`, found by a model developer, by reading.

**Symptom.** An origin ran this release, then `968c958` after a disk snapshot, and this release again after an unmarked restore, without a reboot. With a second origin down, a publish was undone.

**Cause.** `968c958` writes only inside its store. After the restore, the store, `/dev/shm` and the lagging origin are exactly as after a plain restart.

**Wrong guess.** The bug was first declared unfixable for that reason. But the kernel differs: a device cannot return to a snapshot while its file system is mounted.

**Fix.** The witness's proof covers the store's device number and the inode number of `/sys/fs/{ext4,xfs,f2fs}/DEVICE`. The driver creates that directory each time it reads the superblock, and
it is the same in every mount namespace. After a new mount the store has no proof, as after a reboot. That also covers a disk that has run on another host.

| Rejected option | Why |
|---|---|
| Trust no witness | [A restart beside a stopped origin would block releases](restart-beside-stopped-origin-blocks-release.md) again |
| Raise the store's format version, so that `968c958` cannot open it | No upgrade could be rolled back |
| Include the mount ID | Mount IDs are reused, and a systemd sandbox gets new ones at each start |
| A link from the store into `/dev/shm`, through which `968c958` would write | Backup tools follow it or fail on it |

**Cost.** Availability: an origin of 3 or 5 whose file system was mounted again waits for an origin that is down, as after a reboot.

**Limit.** A file system that rolls back while it is mounted, such as ZFS, shows nothing. If `968c958` has run since such a snapshot, it still needs the mark that the manual requires for all snapshots.

**Tests.** The case, and `WitnessTest.ProofEndsWithTheMount`.
