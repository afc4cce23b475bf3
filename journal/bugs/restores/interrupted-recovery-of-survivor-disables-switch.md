# The origins catch up with half of a recovery

Found by a model tester in a review of the durable reports. Test: the case `interrupted_recovery_of_survivor_disables_switch`.

**Symptom.** Beside one intact store, a killed recovery left a switch that no release could make, and its repeat said that none was needed.

**Cause.** Our new `recovering` state followed only from the reports, and the first batch of records covered the only one.

**Fix.** The command's first request makes each origin that does not vote mark its store as restored.
