# One unreadable block in the staging file failed every resume

`unreadable_staging_sector_blocks_resume`, found by an independent model tester (updates). Btrfs returned EIO for a flipped bit.

**Cause.** The scan of a plain file returned that error.

**Fix.** The generation counts as missing, and its write repairs the block.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/unreadable_staging_sector_blocks_resume.py`.
