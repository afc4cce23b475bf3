# Open: a returning router undoes a restored switch

Case `returning_router_undoes_restored_switch`, found by an independent model tester (a check of the fixes for restores).

**Symptom.** After one restore of all origins and a release, a router that had been paused returns the record of a lost, repeated `channel set --at-release`. The live channel goes back to the old version everywhere. `968c958` fails too.

**Cause.** The restored switch was signed before the backup, so it has the number of the lost record, and loses to its timestamp.

**Failed attempt.** Within one history, a switch that has been made shares its number with no vote. Such a pair proves a loss, so origins and routers dropped the vote. The case passed, but
[a cancelled switch then overrode a hotfix](restored-switch-overrides-returned-cancellation.md). The lost record does not say whether its command cancelled the switch or repeated it, so the rule was removed.

**Fix.** Open. A repeated `channel set --at-release` after the restore avoids it. See also [restored-switch-blocks-installed-console.md](restored-switch-blocks-installed-console.md).

**Tests.** The case, which is expected to fail.

**Fixed later**, with [the explicit recovery](../../explicit-recovery.md).
