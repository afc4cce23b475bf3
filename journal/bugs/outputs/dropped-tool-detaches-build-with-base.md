# Dropped tool detaches build with base

Case `dropped_tool_detaches_build_with_base`, found by an independent model tester (a review of the product rules).

**Symptom.** build-8 (--base build-7) only drops a tool, and is installed beside build-7; no later version deletes a file of build-7.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
