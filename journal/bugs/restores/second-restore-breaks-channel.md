# An earlier recovery looks like a republication

Found by an independent model tester. Test: the case `second_restore_breaks_channel`.

**Symptom.** A channel lost its target, and a switch vanished without a line.

**Cause.** A publication was identified by its epoch, which a recovery raises.

**Fix.** It is identified by content ID and timestamp; see [the plan](../../recovery-plan.md).
