# A full XFS disk blocked the unpublish and the next start

Found by an independent model tester (origins). Case: `full_xfs_store_blocks_unpublish_and_restart`.

## Symptom

The unpublish exited 3, and the origin then exited 6 at every start. ext4 and tmpfs were not affected.

## Cause

XFS needs about 50 free blocks to create even an empty file. The spare files made room for a record, and were restored before the two files of the fingerprint
were created. The fallback deleted the old fingerprint first, and a start that needed a new one treated the failure as fatal.

## Fix

The spare files are restored only after the fingerprint, which may use all of them, also during a removal and a start. The old fingerprint stays until the new one exists.
A start no longer fails for lack of a fingerprint. Each spare file has 16 KiB instead of 4 KiB, so that every share of them exceeds 50 blocks.

## Cost

768 KiB more per store. Existing spare files grow at the next start.

## Tests

The case.
