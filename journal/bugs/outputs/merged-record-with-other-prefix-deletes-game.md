# A merged record deleted the game if the channels had their own prefix

Case `merged_record_with_other_prefix_deletes_game`, found by a model developer reading the product rules.

**Symptom.** After 968c958 had merged `channels/440` and `channels/442`, a fetch of `builds/442/1.0` deleted the game.

**Cause.** Any recorded name was proof, unless a similar channel was beside it.

**Fix.** An unconfirmed version name is no evidence; see [product-identity.md](../../product-identity.md), also for the cost.

**Tests.** The case, which failed before the fix.
