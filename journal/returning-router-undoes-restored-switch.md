# A returning router undid a restored switch

Case `returning_router_undoes_restored_switch`, found by an independent model tester (a check of the fixes for restores).

**Symptom.** After one restore of all origins and a release, a router that had been paused returned the record of a lost, repeated `channel set --at-release`. The live channel went back to the old version everywhere. `968c958` fails too.

**Cause.** The restored switch was signed before the backup, so it had the number of the lost record, and lost to its timestamp.

**Fix.** Within one history, a switch that has been made shares its number with no vote. Such a pair therefore proves a loss, as [a later slot in a lower epoch](lost-republication-overrides-release.md) does, and origins and routers drop the vote.

**Cost.** None.

**Limit.** See [restored-switch-blocks-installed-console.md](restored-switch-blocks-installed-console.md).

**Tests.** The case, whose last fetch also asks the router that has returned.
