# Uninstall forgets moved directory

- **Found by** an independent model tester.
- **Symptom.** After an uninstall, the link to a moved directory blocked each fetch that needed it.
- **Cause.** The only record of that directory was deleted.
- **Fix.** A leftover record keeps the directories that are links.
- **Test.** `tests/e2e/cases/components/uninstall_forgets_moved_directory.py`.
