# Later version is reported for empty output

- **Found by** an independent model tester.
- **Symptom.** The fetch exited 0 with `later_version` for an output without any file.
- **Cause.** It trusted the record.
- **Fix.** It exits 7 if the marker exists or a path of that version is missing. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/later_version_is_reported_for_empty_output.py`.
