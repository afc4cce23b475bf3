# Windows rollback with base keeps added files

Case `windows_rollback_with_base_keeps_added_files`, found by an independent model tester (a review of the product rules).

**Symptom.** a Windows game's rollback by name from 1.1 to its --base 1.0 keeps the added files and displaces all changed ones.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
