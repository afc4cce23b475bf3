# Unchanged program detaches branches (open)

Case `unchanged_program_detaches_branches`, found by an independent model tester (a review of the product rules).

**Symptom.** An update by name from 1.0.1 to 1.1, which both have 1.0 as `--base`, keeps the archives of 1.0.1.

**Cause and state.** See [product-identity.md](product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case, which is expected to fail.
