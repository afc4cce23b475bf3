# A staged first installation blocked its hotfix

`staged_version_blocks_its_hotfix`, found by an independent model tester (a review of the fixes). `--stage` of 1.2 exited 6 while 1.1 was staged,
although both had the base 1.0.

**Cause.** No rule connected two versions with a common base whose archives have other names.

**Fix.** `--stage` also replaces a staged version with a common program, a common dropped file and the same name pattern, unless both have dropped a
program, as expansions of one game do.

**Cost.** None. The rule deletes no installed file.

**Test.** `tests/e2e/cases/outputs/staged_version_blocks_its_hotfix.py`.
