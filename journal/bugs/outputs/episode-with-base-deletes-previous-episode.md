# Episode with base deletes previous episode

Case `episode_with_base_deletes_previous_episode`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** episode-2 with `--base episode-1` deletes the program and the archives of episode-1, if
each has its own program and their common engine files are most of the paths but 3% of the bytes.

**Cause.** The rule for a renamed program needed most paths, but no bytes.

**Fix.** It needs half of the bytes.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
