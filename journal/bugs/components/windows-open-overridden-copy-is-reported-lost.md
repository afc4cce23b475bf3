# Windows open overridden copy is reported lost

- **Found by** an independent model tester.
- **Symptom.** `uninstall` called an intact stored copy lost while another program had it open.
- **Cause.** An error counted as damage.
- **Fix.** The error is returned.
- **Test.** `tests/e2e/cases/components/windows_open_overridden_copy_is_reported_lost.py`.
