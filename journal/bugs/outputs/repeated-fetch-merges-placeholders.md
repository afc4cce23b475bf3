# Repeated fetch merges placeholders

Case `repeated_fetch_merges_placeholders`, found by an independent model tester (a review of the product rules).

**Symptom.** Two expansions with equal placeholders delete each other for good if a launcher has fetched the placeholders twice; the fix of
placeholders_merge_expansions_for_good covers only one fetch.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
