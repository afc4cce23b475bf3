# The space check assumed blocks of 4 KiB

`space_check_ignores_cluster_size`, found by an independent model tester (updates). A fetch of 2,000 small files filled an exFAT volume with clusters
of 128 KiB.

**Cause.** The allocation unit was a constant.

**Fix.** `SpaceCounter` rounds to the unit of each volume, for the fetch, the estimate and the preload. It takes the block size only from a block
device, because NFS and ZFS report up to 1 MiB as their preferred transfer size.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/space_check_ignores_cluster_size.py`.
