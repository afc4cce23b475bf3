# A retired origin kept a removed key trusted

Found by an independent model tester (origins and operator). Case: `retired_origin_blocks_key_removal`.

## Symptom

One of four origins was retired. A router still required three rejections, so it served a key that 2 of 3 origins had removed.

## Cause

[The logs of dead stores voted](replaced-store-counts-twice-against-key.md), which also describes the fix and its cost.

## Tests

The case, and `VoterSetTest`.
