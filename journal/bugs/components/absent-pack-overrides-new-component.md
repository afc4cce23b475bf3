# Absent pack overrides new component

- **Found by** an independent model tester.
- **Symptom.** After a restore, a fetch and `verify` passed although the new pack's file was not at its path.
- **Cause.** The state kept the record of an absent pack, and nothing looked at an overridden path.
- **Fix.** The records are reconciled with the files before the plan. See [shared-paths.md](../../shared-paths.md).
- **Test.** `tests/e2e/cases/components/absent_pack_overrides_new_component.py`. `ComponentModelTest` covers the kind.
