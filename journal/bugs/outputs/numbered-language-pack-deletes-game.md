# Numbered language pack deletes game

Case `numbered_language_pack_deletes_game`, found by an independent model tester (a review of the product rules).

**Symptom.** A fetch of the language pack 1.0-german exits 0 and deletes the whole game, program included.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
