# Beta in chain detaches hotfix

Case `beta_in_chain_detaches_hotfix`, found by an independent model tester (a review of the chain of bases).

**Symptom.** An update from a hotfix keeps all old files if the new version has a beta as `--base`.

**Cause.** The names end at the first base of another name, and the dropped paths were then ignored.

**Fix.** They count unless the version has inherited them from that base and the two have no common program.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
