# Windows open records revert installed version

- **Found by** an independent model tester.
- **Symptom.** Beside an open `.rankcast-components`, an update exited 0 and stayed recorded as the old version.
- **Cause.** The outdated copy could be neither replaced nor removed, and then counted as a restored backup.
- **Fix.** The commit fails with its log kept, and the next command completes it.
- **Test.** `tests/e2e/cases/components/windows_open_records_revert_installed_version.py`.
