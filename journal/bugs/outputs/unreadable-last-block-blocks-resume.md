# An unreadable block that a write covers in part failed every resume

Case `unreadable_last_block_blocks_resume`, found by a model developer's audit of the fix of `unreadable_staging_sector_blocks_resume`.

**Symptom.** On Btrfs, a flipped bit in the last block of a staged file, or at the border of two slots of a preload, made every fetch exit 6 with `cannot
write`.

**Cause.** The earlier fix assumed that a write repairs an unreadable block. That holds only for a write of the whole block; otherwise the kernel reads it
first.

**Fix.** The scan of a staged file punches out each generation or piece that the device cannot read. A preload, whose slots are not aligned, punches out only
the unreadable blocks after a failed write, and writes again.

**Cost.** None without the fault. A file system that cannot punch holes still needs `discard`.

**Tests.** The case.
