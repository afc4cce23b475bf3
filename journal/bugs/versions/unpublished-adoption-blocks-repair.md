# A repair needed the names that the version had adopted

Found by an independent model tester, with real processes.

**Symptom.** With the index damaged on all origins and an adopted name unpublished, the repeated publish exited 3.

**Cause.** The packer derives the statement from the adopted version, and its fallback reads the damaged index. No other copy of the statement existed.

**Fix.** A publish with `--adopt` stores its statement in a record under the version. If the index is unreadable, the packer uses that. An alias of the adopted index was rejected, because
it keeps unpublished data. Versions of 0.5.0, and those whose `--base` is unpublished, still cannot be repaired in this state; the error now says so.

**Tests.** The case `unpublished_adoption_blocks_repair`.
