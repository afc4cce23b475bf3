# Rollback beside expansion keeps files

Case `rollback_beside_expansion_keeps_files`, found by an independent model tester (a review of the chain of bases).

**Symptom.** A rollback by name to the direct base keeps the newer files, if release 968c958 has
installed the version and the directory has a second product.

**Cause.** The rule that compares the dropped paths of all installed products had been replaced by "no other product is installed".

**Fix.** That rule is back.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
