# Next channel undoes hotfix of file

- **Found by** an independent model tester.
- **Symptom.** For a single file, the channel of preloads always replaced a hotfix by its base.
- **Cause.** Only the update of a directory looked for a later version.
- **Fix.** The search precedes every format. A small record names the installed version of a file; without it, the saved targets of the other channels are the candidates. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/next_channel_undoes_hotfix_of_file.py`.
