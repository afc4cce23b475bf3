# An interrupted recovery lists nothing

Found by an independent model tester. Test: the case `repeated_recovery_omits_overdue_release`.

**Symptom.** Its repeat omitted `overdue` and `lost`.

**Cause.** The command printed after its last write, and the repeat finds the new records.

**Fix.** It prints the plan before the first write, with `--json` on stderr.
