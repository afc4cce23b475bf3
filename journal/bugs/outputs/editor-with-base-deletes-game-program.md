# Editor with base deletes game program

Case `editor_with_base_deletes_game_program`, found by an independent model tester (a review of the product rules).

**Symptom.** A fetch of "1.0-editor" exits 0 and deletes the program of the game 1.0.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
