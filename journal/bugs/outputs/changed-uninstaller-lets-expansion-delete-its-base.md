# Changed uninstaller lets expansion delete its base

Case `changed_uninstaller_lets_expansion_delete_its_base`, found by an independent model tester (a review of the chain of bases).

**Symptom.** dlc-2 deletes dlc-1, its `--base`, although their only common path is an uninstaller
with 0.1% of their bytes.

**Cause.** For `dlc-1` and `dlc-2`, any changed program sufficed.

**Fix.** Such names again need a common executable or most paths.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
