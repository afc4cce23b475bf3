# On ext4, allocated staged files blocked a resume

Case `allocated_partial_files_block_resume`, found by an independent model tester. Since [the disk pipeline](../../disk-pipeline.md), the first write allocates a file of 64 KiB to 16 MiB
without changing its size. The space check of a resume subtracted only the size, so it demanded the rest of each file twice. An update that had fitted then exited 6 until a `discard`.
An update copies its local pieces first, so this can affect every changed file.

The check now subtracts the allocated blocks if they exceed the size. `FileStatus` does not have them, because its comparisons would take a delayed allocation for a write.
