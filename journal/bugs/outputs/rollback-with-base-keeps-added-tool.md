# Rollback with base keeps added tool

Case `rollback_with_base_keeps_added_tool`, found by an independent model tester (a review of the product rules).

**Symptom.** A rollback by name from a fresh 1.1 to its --base 1.0 keeps the plugin that 1.1 added, and moves every changed file to displaced.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
