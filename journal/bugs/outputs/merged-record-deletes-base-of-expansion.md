# A merged expansion deleted the game that is its base

Case `merged_record_deletes_base_of_expansion`, found by an independent model tester (a review of the product rules).

**Symptom.** After `968c958` had merged their records, a fetch of the expansion by its channel deleted the game.

**Cause.** The record has the expansion's earlier name and the game's files, so `--base` alone was taken as evidence.

**Fix.** For a merged record, the rule for similar names does not apply if a program would be dropped.

**Cost.** Such an update of the game can keep old files.

**Tests.** The case. The tester saw it fail 3 of 3 times before the fix.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
