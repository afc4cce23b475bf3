# A restored vote survives the recovery

Found by an independent model tester. Test: the case `restored_vote_publishes_withdrawn_build`.

**Symptom.** The repeat of a `lost` publish completed the vote of a withdrawn build.

**Cause.** A name without a stored record got no record in the new epoch.

**Fix.** Every name gets one; see [the plan](../../recovery-plan.md).
