# A recovery imports the rollback delta of a lost version under embargo

Found by an independent model tester. Test: the case `recovery_lets_mirror_export_embargoed_delta`.

**Symptom.** `mirror` exported the delta.

**Cause.** The delta belongs to the base, and `mirror` hides it only while the version with its timestamp is under embargo.

**Fix.** Such deltas are lost with the version.
