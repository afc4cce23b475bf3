# Killed override blocks resume

- **Found by** an independent model tester.
- **Symptom.** After a kill, a pack's fetch lacked the space that its own copies used.
- **Cause.** The count included copies that the store already had.
- **Fix.** The plan of the shared paths lists its copies, and each space check and estimate counts that list.
- **Test.** `tests/e2e/cases/components/killed_override_blocks_resume.py`.
