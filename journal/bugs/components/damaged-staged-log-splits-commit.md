# Damaged staged log splits commit

- **Found by** an independent model tester.
- **Symptom.** With a damaged plan of one of two staged components, `commit` installed the other, and exited 4.
- **Cause.** A damaged plan counted as no plan.
- **Fix.** Each plan has a copy. If both are damaged, `commit` exits 6 before any change. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/damaged_staged_log_splits_commit.py`.
