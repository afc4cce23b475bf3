# A run of 968c958 left a stale witness

Case `released_run_leaves_stale_witness`, found by a model developer, by reading.

**Symptom.** An origin ran this release, then `968c958` after a disk snapshot, and this release again after an unmarked restore, without a reboot. With a second origin down, a publish was undone.

**Cause.** `968c958` writes only inside its store. After the restore, the store, `/dev/shm` and the lagging origin are exactly as after a plain restart.

**Wrong guess.** The bug was first declared unfixable for that reason. But the kernel differs: a device cannot return to a snapshot while its file system is mounted.

**Fix.** The witness names the store's device number and the inode number of `/sys/fs/{ext4,xfs,f2fs}/DEVICE`. The driver creates that directory each time it reads the superblock, and
it is the same in every mount namespace. After a new mount, the witness counts only beside origins that are `current`. An origin that was down during the hidden run cannot become
`current` without the holder, so both wait for it.

**Failed attempt.** The first version treated every new mount as a reboot. It broke `large_log_lets_snapshot_undo_publish`, which takes its snapshot from an unmounted disk, and then publishes with that origin
and one that has kept running.

| Rejected option | Why |
|---|---|
| Trust no witness | [A restart beside a stopped origin would block releases](restart-beside-stopped-origin-blocks-release.md) again |
| Raise the store's format version, so that `968c958` cannot open it | No upgrade could be rolled back |
| Include the mount ID | Mount IDs are reused, and a systemd sandbox gets new ones at each start |
| A link from the store into `/dev/shm`, through which `968c958` would write | Backup tools follow it or fail on it |

**Cost.** Availability: an origin of 3 or 5 whose file system was mounted again waits for an origin that is down, if a further one has restarted too.

**Still open.** In `released_run_beside_paused_origin_leaves_stale_witness`, an expected failure, the lagging origin is paused instead of stopped, so it stays `current`. If it is cut off from the others instead, the state after the restore equals the
one in which `large_log_lets_snapshot_undo_publish` requires a vote, so no rule passes both. A file system that rolls back while it is mounted, such as ZFS, shows nothing either. The mark that the manual
requires for all snapshots avoids both.

**Tests.** The case, and `WitnessTest.ProofStaysIncompleteAfterANewMount`.
