# A staged version survived a new publish of its name

`replaced_name_keeps_withdrawn_staged_version`, found by an independent model tester (clients and connectors). `commit` installed the withdrawn build,
although a preload had seen the fixed one.

**Cause.** Only a tombstone counted as a withdrawal.

**Fix.** A successful fetch that finds other content under the staged name erases the staged version.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/replaced_name_keeps_withdrawn_staged_version.py`.
