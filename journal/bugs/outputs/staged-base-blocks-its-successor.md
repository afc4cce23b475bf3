# Staged base blocks its successor

Case `staged_base_blocks_its_successor`, found by an independent model tester (a review of the chain of bases).

**Symptom.** `fetch --stage` of moon/2 exits 6 while its direct base moon/1 is staged, because it
takes the two for separate products. moon/2 only adds archives, and neither is installed.

**Cause.** The check of the staged version did not receive the chain of bases.

**Fix.** It does.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
