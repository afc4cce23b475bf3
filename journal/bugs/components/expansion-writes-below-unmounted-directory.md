# Expansion writes below unmounted directory

- **Found by** an independent model tester.
- **Symptom.** An expansion was installed below the game's empty mount point.
- **Cause.** Only the mount points of replaced records were checked.
- **Fix.** Those of all records are.
- **Test.** `tests/e2e/cases/components/expansion_writes_below_unmounted_directory.py`.
