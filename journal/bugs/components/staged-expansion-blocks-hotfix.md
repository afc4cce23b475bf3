# Staged expansion blocks hotfix

- **Found by** an independent model tester.
- **Symptom.** A hotfix exited 6 for lack of the space that a staged expansion used.
- **Cause.** The fetch considered only the staged version of its own component.
- **Fix.** An installation that does not fit otherwise removes other staged versions, with a warning. A staging does not, because the commit would omit them. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/staged_expansion_blocks_hotfix.py`.
