# Added paths detach game of earlier release

Case `added_paths_detach_game_of_earlier_release`, found by an independent model tester (a review of the product rules).

**Symptom.** On an installation of 3e2d03f, an update by name with --base that only adds archives displaces unmodified files, and no later version
deletes a file of 1.0.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
