# Uninstall keeps preload of component

- **Found by** an independent model tester.
- **Symptom.** `uninstall` left the component's preload and unfinished download.
- **Cause.** It removed only the staged version.
- **Fix.** It removes both.
- **Test.** `tests/e2e/cases/components/uninstall_keeps_preload_of_component.py`.
