# A withdrawn rollback delta ended a prefetch

Case `cancelled_successor_aborts_prefetch`, found by an independent model tester (operator's tools).

**Symptom.** The prefetch of the live version exited 4 when an embargoed successor was unpublished.

**Cause.** The job ended if any of its contents was revoked, and the successor's rollback delta is one of them.

**Fix.** Only the version and its aliases end the job. Otherwise it lists its contents again.

**Cost.** None.

**Tests.** The case.
