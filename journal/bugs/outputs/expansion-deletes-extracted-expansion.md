# An expansion deleted one that was extracted from their game

Case `expansion_deletes_extracted_expansion`, found by an independent model tester (review of the fixes).

**Symptom.** `dlc/2`, with the game as `--base`, deletes `dlc/1`, which has maps that the game once dropped. 968c958 does so too.

**Cause.** An index does not say whether it has dropped a path itself or inherited it. The fix for `game_as_base_detaches_expansion_update` accepts
both.

**Fix.** `dlc/2` has inherited the dropped paths from a base of another name, so without a common program they are no evidence.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** See there.

**Tests.** The case.
