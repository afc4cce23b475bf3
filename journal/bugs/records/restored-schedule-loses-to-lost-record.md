# A restored schedule lost to a lost record

Case `restored_schedule_loses_to_lost_record`, found by an independent model tester (operator).

**Symptom.** After a restore of all origins, their scheduled release never reached the consoles behind edge routers.

**Cause.** A repeated `release --at` was lost. The origins added the key to the restored record, which the lost one outnumbered on the edge routers.

**Fix.** That of [lost-channel-record-blocks-edge-router.md](lost-channel-record-blocks-edge-router.md).

**Cost.** See there.

**Tests.** The case.
