# Expansions with common placeholder delete each other

Case `expansions_with_common_placeholder_delete_each_other`, found by an independent model tester (a review of the product rules).

**Symptom.** A fetch of dlc/1002 exits 0 and deletes all archives of dlc/1001.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
