# Template base lets expansions delete each other

Case `template_base_lets_expansions_delete_each_other`, found by an independent model tester (a review of the chain of bases).

**Symptom.** dlc/2 deletes dlc/1 if both only add archives to one template, dlc/0, their `--base`.

**Cause.** A common base numbered like both needed only 1% of the bytes. The belief that 968c958 deletes there too was wrong: it needs a changed or executable file.

**Fix.** Branches need dropped paths, or most paths and half of the bytes.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
