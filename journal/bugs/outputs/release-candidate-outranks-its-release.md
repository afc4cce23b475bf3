# Release candidate outranks its release

Case `release_candidate_outranks_its_release`, found by an independent model tester (a review of the product rules).

**Symptom.** 2.0 with 2.0-rc1 as --base is installed beside it if it adds a tool, so changed files are displaced and later versions keep dropped
files.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
