# A read-only default directory was skipped

Case `read_only_default_state_forgets_revocations`, found by an independent model tester (review of the fixes).

**Symptom.** After a restart, the router took the next default, and accepted a revoked node.

**Cause.** The choice depended on writability.

**Fix.** That of [read-only-default-state-rejects-reload.md](read-only-default-state-rejects-reload.md).

**Cost.** None.

**Tests.** The case.
