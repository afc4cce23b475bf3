# Uninstall keeps file with other spelling

- **Found by** an independent model tester.
- **Symptom.** On exFAT, an uninstall left the pack's bytes in the game's file.
- **Cause.** One predicate compared spellings, and another exact paths.
- **Fix.** One table decides each shared path. See [shared-paths.md](../../shared-paths.md).
- **Test.** `tests/e2e/cases/components/uninstall_keeps_file_with_other_spelling.py`. `ComponentModelTest` covers the kind.
