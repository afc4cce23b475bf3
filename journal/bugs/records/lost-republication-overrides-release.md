# A lost republication overrides a release

Case `lost_republication_overrides_release`, found by a model developer, by reading.

**Symptom.** All origins were restored while a router was paused. It still had a lost `unpublish` and a lost new publication of a name, returned that record, and so replaced an acknowledged release on every node.

**Cause.** A release keeps its epoch, so that channels keep resolving. The lost publication has a higher one.

**Fix.** Within one history, a higher epoch has a later slot. A record with a lower epoch and a later slot therefore follows a restore that has lost the other one. An origin
ignores such a lost record from a router, and every catalog forgets it once only unreachable origins have it.

| Rejected option | Why |
|---|---|
| Give the release the restore's epoch | Released consoles would take it for a new publication, and no channel would resolve to it |
| Do so only if no channel points to the name | A concurrent `channel set` would point to the old epoch |
| Change the order of all records | Origins of two releases would disagree for good |

**Cost.** None. A router of `968c958` keeps the lost record until it restarts.

**Tests.** The case.
