# Dry run previews ignored adoption

- **Found by** an independent model tester.
- **Symptom.** For a published name, the preview listed deletions that the publish does not cause.
- **Cause.** It did not look the name up.
- **Fix.** It uses the published statement, and gives the warnings or the error of the publish.
- **Test.** `tests/e2e/cases/studio/dry_run_previews_ignored_adoption.py`.
