# A removed key was served again during a disk replacement

Found by an independent model tester (a check of the first fix). Case: `disk_replacement_revives_removed_key`.

## Symptom

Two of three origins had removed a key. While the disk of one of them was replaced, a router served the key's name again, for 5 s with 200 other names.

## Cause

A regression of [the fix for dead logs](../records/replaced-store-counts-twice-against-key.md). The empty store counted as a surplus at once, and cost the majority one rejection before it had stated anything.

## Fix

A store that has not caught up counts only once its log has the name. A majority of the reachable origins that have caught up is also enough, which covers the replacement of the third origin.

## Cost

None.

## Tests

The case, and `VoterSetTest.MajorityRemainsOneWhileAReplacementCatchesUp`.
