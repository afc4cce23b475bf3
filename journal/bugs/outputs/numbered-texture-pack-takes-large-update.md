# Numbered texture pack takes large update

Case `numbered_texture_pack_takes_large_update`, found by an independent model tester (a review of the product rules).

**Symptom.** after a large 1.1 is fetched once by name, a fetch of the texture pack 1.0-hd deletes the game's program and other files.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
