# A repeated recovery hides a missed withdrawal

Found by a model tester in a review of the durable reports. Test: the case `repeated_recovery_hides_missed_withdrawal`.

**Symptom.** A late router dropped its tombstone, and no command listed it.

**Cause.** Each recovery added a slot, so the second one passed the slot of the tombstone.

**Fix.** A recovery keeps the slot unless it must pass a report.
