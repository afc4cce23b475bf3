# Long chain detaches returning player

Case `long_chain_detaches_returning_player`, found by an independent model tester (a review of the chain of bases).

**Symptom.** An update by name over 35 versions keeps all old files, although each version has its
predecessor as `--base` and the last one has recorded those files as dropped.

**Cause.** A chain that was cut at 32 records counted as complete.

**Fix.** That of [republished-base-detaches-update.md](republished-base-detaches-update.md).
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
