# A lost hotfix does not cancel the scheduled switch

Found by an independent model tester. Test: the case `recovery_revives_cancelled_switch`.

**Symptom.** The live channel got a version that was never live.

**Cause.** The cancellation was decided from the imported record, and a lost one imports nothing.

**Fix.** Any later change of the channel cancels the switch; see [the plan](../../recovery-plan.md).
