# `commit` ignored a rollback after the library had moved

`moved_library_commits_rolled_back_version`, found by an independent model tester (clients and connectors). It installed the staged version.

**Cause.** It looked for channel records at their former absolute path.

**Fix.** For a default directory, it also reads the current ones of the output.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/moved_library_commits_rolled_back_version.py`.
