# Tombstones that freed nothing used up the spare files

Found by an independent model tester (origins). Case: `tombstones_exhaust_spare_files`.

## Symptom

After 32 unpublishes of names that a full origin did not have, it could store no vote and no tombstone, so no unpublish could free it.

## Cause

The share of the spare files depended only on the type of a record. Every record without a manifest could take all of them, for good.

## Fix

The last 24 spare files go only to writes that leave no additional file: a replacement, or the vote and tombstone of a name that has a record on this disk. Other records
may take half, and revocations 40.

## Cost

None beyond the [larger spare files](full-xfs-store-blocks-unpublish-and-restart.md).

## Tests

The case.
