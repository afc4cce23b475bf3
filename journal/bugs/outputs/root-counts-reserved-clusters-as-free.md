# Root counted the reserve of ext4 as free space

Case `root_counts_reserved_clusters_as_free`, found by an independent model tester (clients and libraries).

**Symptom.** As root on a full ext4 volume, a small update passed its space check, failed at a write, and never erased the preload in its way.

**Cause.** `f_bfree` includes the clusters that ext4 reserves for its own metadata, which root cannot use either.

**Fix.** For root on ext4, the free space omits 2.5% of the blocks, at most 4,096. The default reserve is 2% of a slightly larger total, and `statfs` does not
show it.

**Cost.** Root cannot use the last 16 MiB of an ext2 or ext3 volume, which has the same magic number and no reserve.

**Tests.** The case.
