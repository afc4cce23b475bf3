# `prefetch` waited for an untrusted rollback delta

Case `key_rotation_blocks_prefetch`, found by an independent model tester (operator's tools).

**Symptom.** After a key rotation, the prefetch of the live version never completed.

**Cause.** A rollback delta of a withdrawn successor kept the old key, and nobody serves untrusted content.

**Fix.** An untrusted delta is left out. An untrusted alias is not, because the version cannot be installed without it.

**Cost.** None.

**Tests.** The case.
