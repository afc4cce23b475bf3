# A publish waited for a base outside the origins' prefix

Found by an independent model tester (origins). Case: `base_outside_prefix_never_confirms`.

## Symptom

`publish /dlc/1 --base /game/1` timed out at "0 bytes stored" on origins that store only `/dlc`.

## Cause

Those origins have the record of the base, so they accepted its alias. They then waited for a replication that `--prefix` excludes.

## Fix

An alias whose generations are incomplete starts a transfer. A transfer no longer requires the names outside `--prefix`, so it copies only the reused part of the base.

## Cost

None.

## Tests

The case.
