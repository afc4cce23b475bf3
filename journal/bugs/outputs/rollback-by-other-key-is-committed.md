# `commit` ignored a rollback that another key had signed

`rollback_by_other_key_is_committed`, found by an independent model tester (clients and connectors). The first key set version 1, a second key version
2, and the first key version 1 again.

**Cause.** `staged-source` tolerated each pair of key and target that was saved when it was written.

**Fix.** It lists records with their sequence numbers, and only those that were saved before the fetch or precede the record of the version.

**Cost.** The fields have a suffix. Those of release 968c958 are still accepted.

**Test.** `tests/e2e/cases/outputs/rollback_by_other_key_is_committed.py`.
