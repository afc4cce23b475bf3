# Expansion with base deletes texture pack

Case `expansion_with_base_deletes_texture_pack`, found by an independent model tester (a review of the product rules).

**Symptom.** dlc/1002, with the game as --base, deletes the files of the texture pack dlc/1001, with which it has no common path.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
