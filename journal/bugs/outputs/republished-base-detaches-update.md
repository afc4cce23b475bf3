# Republished base detaches update

Case `republished_base_detaches_update`, found by an independent model tester (a review of the chain of bases).

**Symptom.** An update by name keeps all old files if its `--base` was published again.

**Cause.** A version that is missing from a chain of bases counted as another product, but a chain also ends at a name that was published again.

**Fix.** A chain is only positive evidence, and the dropped paths count beside it.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
