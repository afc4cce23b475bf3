# A router without origins hid the rollback on a mirror

Found by an independent model tester.

**Symptom.** The console replaced the good build by an unpublished one in 0.7 s, and never asked its mirror.

**Cause.** The record of a mirror was read only after a stall.

**Fix.** It is also read once the routers have answered without a confirmation, and the commit waits up to 5 s for it.

**Tests.** `isolated_router_hides_rollback_on_mirror`.
