# A preload by an earlier release cost the evidence of its channel

`earlier_preload_keeps_files_of_old_version`, found by an independent model tester (a review of the fixes). The update by that channel, with `--base`,
kept the old files.

**Cause.** The preload had replaced the saved record of the installed version.

**Fix.** The search among the preceding names finds that version; see
[expansion-deletes-game-of-earlier-release.md](expansion-deletes-game-of-earlier-release.md).

**Cost.** Without a version number in the names, the files stay with a warning.

**Test.** `tests/e2e/cases/outputs/earlier_preload_keeps_files_of_old_version.py`.
