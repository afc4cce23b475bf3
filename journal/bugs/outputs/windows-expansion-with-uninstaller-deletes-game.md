# Windows expansion with uninstaller deletes game

Case `windows_expansion_with_uninstaller_deletes_game`, found by an independent model tester (a review of the product rules).

**Symptom.** The expansion 1.0-moon, with its Windows game 1.0 as --base and the same 5 kB unins000.exe, deletes the game.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
