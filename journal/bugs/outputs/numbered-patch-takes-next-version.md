# Numbered patch takes next version

Case `numbered_patch_takes_next_version`, found by an independent model tester (a review of the product rules).

**Symptom.** A patch 1.0.1 with only the changed files takes the record of 1.1 (--base 1.0), and its next fetch deletes the game's archives.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
