# A migration keeps a rollback from the mirror (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** A restricted channel is rolled back while the mirror has the format of 0.5.0. The mirror supplies the bad build until the target is copied again, or, on a disk without that space, until the old record expires. Release 0.5.0 exports the rollback at once.
- **Cause.** `write_records` skips a version that lacks its new copy, and the channel's old record and its content stay valid.
- **Fix to try.** Before any copy, delete each stored record that the plan has replaced, or write the new one with the old content secret.
- **Test.** `tests/e2e/cases/mirrors/full_disk_blocks_rollback_during_migration.py`, an expected failure.
