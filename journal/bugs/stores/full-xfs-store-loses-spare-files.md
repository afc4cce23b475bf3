# Each unpublish lost spare files on a full XFS disk

Found by an independent model tester (a check of the first fix). Case: `full_xfs_store_loses_spare_files`.

## Symptom

Another writer kept the disk full. Each unpublish of a small name lost 10 spare files, and the seventh failed.

## Cause

[The first fix](full-xfs-store-blocks-unpublish-and-restart.md) deleted spare files. XFS could not create them again within its last 200 KiB, which the other writer then took.

## Fix

A write empties spare files, and deletes them only if that is not enough, as without free inodes. They grow again block by block.

## Cost

None.

## Tests

The case.
