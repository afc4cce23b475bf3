# Discarded stores outvoted the running origins

Found by an independent model tester (origins and operator). Case: `discarded_stores_outvote_running_origins`.

## Symptom

A replacement was started twice with a wrong `--trust` and an empty store. Every name was then refused, and `list` was empty.

## Cause

[The logs of dead stores voted](replaced-store-counts-twice-against-key.md), which also describes the fix and its cost.

## Tests

The case, and `VoterSetTest`.
