# A restored switch lost to a lost channel record

Case `restored_switch_loses_to_lost_channel_record`, found by an independent model tester (operator).

**Symptom.** After a restore of all origins and a release, consoles behind edge routers installed the old version, with exit 0.

**Cause.** A repeated `channel set --at-release` was lost. Its record had the number of the restored switch and a later timestamp, so it won on the edge routers.

**Fix.** That of [lost-channel-record-blocks-edge-router.md](lost-channel-record-blocks-edge-router.md).

**Cost.** See there.

**Tests.** The case.
