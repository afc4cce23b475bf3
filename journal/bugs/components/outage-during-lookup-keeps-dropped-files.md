# Outage during lookup keeps dropped files

- **Found by** an independent model tester.
- **Symptom.** A router outage of 10 s during a lookup made the update of an unrecorded installation keep its dropped files for good.
- **Cause.** The lookup's timeout counted as a missing record.
- **Fix.** The lookup is repeated until a router responds. See [errors-and-absence.md](../../errors-and-absence.md).
- **Test.** `tests/e2e/cases/components/outage_during_lookup_keeps_dropped_files.py`.
