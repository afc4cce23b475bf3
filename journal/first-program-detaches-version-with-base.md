# First program detaches version with base (open)

Case `first_program_detaches_version_with_base`, found by an independent model tester (a review of the product rules).

**Symptom.** 1.0, which has 0.9 as `--base` and adds the first program, is installed beside 0.9. No later version deletes a file of 0.9.

**Cause and state.** See [product-identity.md](product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case, which is expected to fail.
