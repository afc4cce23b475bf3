# Cumulative patch replaces game

Case `cumulative_patch_replaces_game`, found by an independent model tester (a review of the product rules).

**Symptom.** A fetch of patch/2 exits 0 and deletes the archives of the game that it does not patch.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
