# Unpublished expansion base deletes copied game

Case `unpublished_expansion_base_deletes_copied_game`, found by an independent model tester (a review of the chain of bases).

**Symptom.** In an output without its state directory, moon/2 deletes its game, the base of moon/1,
once the studio has unpublished moon/1. The expansion changes the game's program.

**Cause.** The `bases` record of `moon/1` is unpublished with it, and a base without a name counted as an earlier version.

**Fix.** Such a base counts like one of another name. An update that equals this case keeps its old files in a copied installation.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
