# Empty stores that have run together count as intact

Found by an independent model tester. Test: the case `started_empty_stores_skip_recovery`.

**Symptom.** A backup beside them needed no recovery, and its outdated release time took effect.

**Cause.** A store became intact by catching up, even with nothing.

**Fix.** A store without a record or vote starts as `empty`, and counts only beside an intact one, unless it has been through a new epoch. Without that exception, seed 22 of `HoldsAcrossRestoresOfAllOrigins` needed a second recovery after a restart.
