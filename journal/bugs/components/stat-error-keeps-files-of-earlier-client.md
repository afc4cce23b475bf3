# Stat error keeps files of earlier client

- **Found by** an independent model tester.
- **Symptom.** After one failed `stat`, the update of an installation of 0.4.0 kept its dropped files.
- **Cause.** The search took unreadable records for none.
- **Fix.** It returns the error.
- **Test.** `tests/e2e/cases/components/stat_error_keeps_files_of_earlier_client.py`.
