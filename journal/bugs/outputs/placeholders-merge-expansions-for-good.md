# Placeholders merge expansions for good

Case `placeholders_merge_expansions_for_good`, found by an independent model tester (a review of the product rules).

**Symptom.** Two expansions with their own channels delete each other at every fetch, if their first versions were placeholders with the same path.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
