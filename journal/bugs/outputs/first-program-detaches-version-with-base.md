# The first program detached a version with a base

Case `first_program_detaches_version_with_base`, found by an independent model tester (a review of the product rules).

**Symptom.** 1.0, which has 0.9 as `--base` and adds the first program, is installed beside 0.9. No later version deletes a file of 0.9.

**Cause.** A version that only adds paths records no dropped ones, so 0.9 looked like a pack that overwrites the files of 1.0.

**Fix.** The plan of 1.0 lists 0.9 as its base.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** See there.

**Tests.** The case.
