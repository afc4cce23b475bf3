# A recovery keeps a channel on a content that no backup has whole (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** All backups have the channel change, and the same hole in its target. If the origins have not found the hole yet, the recovery lists nothing, and fetches exit 3. Otherwise it lists both names as `lost`.
- **Cause.** `must_verify` covers only known damage and the targets of reported channel changes.
- **Fix to try.** Verify the target of every channel before the plan.
- **Test.** `tests/e2e/cases/restores/common_hole_in_backups_is_not_listed.py`, an expected failure.
