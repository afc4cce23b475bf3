# A second restore revives a lost schedule (open)

Case `second_restore_revives_lost_schedule`, found by a model developer, by reading.

**Symptom.** All origins were restored twice within an hour. A router that was paused during the second restore returned a release time from between them, which replaced a later postponement.

**Cause.** After a restore, the slot of a published name skips to the hours since 2026. That outnumbers the lost records only if fewer changes than hours lie between the two restores.

| Option, compared on paper | Why it was not built |
|---|---|
| A finer unit than hours | Half of the 1,000,000 slots would last less than a year at one per minute |
| The rule of [lost-republication-overrides-release.md](lost-republication-overrides-release.md) | The lost record has the same epoch and a later slot, like an ordinary successor |
| Origins ignore routers' records for names that were changed after any restore | An origin that is cut off would no longer learn a withdrawal from a router, and that router would hide the release |

Restarting the routers without their disk caches before the second restore avoids it.

**Tests.** The case, which is expected to fail.
