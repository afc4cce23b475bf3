# Hotfix with shorter number deletes game

Case `hotfix_with_shorter_number_deletes_game`, found by an independent model tester (a review of the product rules).

**Symptom.** A fetch of "1.0-hotfix", which has only the files that it changes, exits 0 and deletes over 90% of the bytes of the game 1.0.0.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
