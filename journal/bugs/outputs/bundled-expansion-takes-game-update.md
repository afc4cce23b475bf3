# Bundled expansion takes game update

Case `bundled_expansion_takes_game_update`, found by an independent model tester (a review of the product rules).

**Symptom.** A fetch of the expansion "1.0-moon" exits 0 and deletes the archives that version 1.1 of its game has added.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
