# A second restore revived a lost schedule

Cases `second_restore_revives_lost_schedule` and `second_restore_hides_release_at_routers`, found by a model developer, by reading.

**Symptom.** All origins were restored twice within an hour. A router that was paused during the second restore returned a release time or an unpublish from between them, which replaced a later change.

**Cause.** After a restore, the slot of a published name skips to the hours since 2026. That outnumbers the lost records only if fewer changes than hours lie between the two restores. No numbering
can do better in general: both restores start from the same state, and an epoch has a bounded number of slots.

**Fix.** The rounds of the origins carry the time of the last restore. An origin whose manifest has a slot from that hour, and is not from the backup with which it has started, ignores a router's record from an earlier epoch than the restore,
unless that is a release. A router that reaches all origins offers them such a record and drops it; it returns through their logs if they take it. A router that has a record which the origins lack
asks them for their rounds at once, so that its next client is not shown the lost record.

**Failed attempt.** The first version judged by the slot alone. It [ignored true releases](restored-origin-ignores-release-from-router.md), and
[took a manifest from the backup for a later change](second-restore-drops-withdrawal-at-routers.md).

| Rejected option | Why |
|---|---|
| A finer unit than hours | Half of the 1,000,000 slots would last less than a year at one per minute |
| The rule of [lost-republication-overrides-release.md](lost-republication-overrides-release.md) | The lost record has the same epoch and a later slot, like an ordinary successor |
| Ignore all records from routers for such names | An origin that is cut off would not learn a withdrawal. A tombstone from after the restore has the restore's epoch, so the chosen rule admits it |

**Cost.** For a name that has kept its content across a restore and changed since, an origin that reaches no other learns no new release time or signature from a router.

**Limit.** An origin whose own store is restored once more takes the lost record, if the router returns only then. A router of `968c958` keeps the lost record until it restarts.

**Tests.** The cases.
