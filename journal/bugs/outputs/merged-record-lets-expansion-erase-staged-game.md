# A merged record let an expansion erase the staged game

Case `merged_record_lets_expansion_erase_staged_game`, found by a model developer reading the product rules.

**Symptom.** `--stage` of the expansion exited 0, and `commit` then left the game at its old version.

**Cause.** The staged game had inherited the expansion's names, and a common name counted as proof.

**Fix.** `--stage` applies the rules of an installation to the staged version, or requires that both replace the same record; see [product-identity.md](../../product-identity.md),
also for the cost.

**Tests.** The case, which failed before the fix.
