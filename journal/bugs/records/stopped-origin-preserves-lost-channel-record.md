# Open: a stopped origin preserves a lost channel record at edge routers

Case `stopped_origin_preserves_lost_channel_record`, found by a model developer, as a limit of [an earlier fix](lost-channel-record-blocks-edge-router.md).

**Symptom.** All three origins are restored, and only two start. Consoles at the restarted parent router install the restored target of the channel. Those behind an edge router that kept running
install the lost target from its cache, and exit 0. The exit 3 of the earlier case was expected, but the edge router still serves the lost name too.

**Cause.** A router without an origin as its neighbor replaces a record from before the restore only once all origins report that they are current (`drop_orphaned_records`).

**Fix.** None was attempted.

**Cost.** None.

**Tests.** The case, which is expected to fail.

**Fixed later**, with [the explicit recovery](../../explicit-recovery.md).
