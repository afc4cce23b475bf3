# Equal paths merge language packs for good

Case `equal_paths_merge_language_packs_for_good`, found by an independent model tester (a review of the product rules).

**Symptom.** Two language packs with their own channels delete each other at every fetch, if their first versions had the same 4 paths. Their current
versions have no common path.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
