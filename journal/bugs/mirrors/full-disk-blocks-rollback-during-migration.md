# A migration keeps a rollback from the mirror

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** A restricted channel is rolled back while the mirror has the format of 0.5.0. The mirror supplies the bad build until the target is copied again, or, on a disk without that space, until the old record expires. Release 0.5.0 exports the rollback at once.
- **Cause.** `write_records` skips a version that lacks its new copy, and the channel's old record and its content stay valid.
- **Fix.** A changed channel is written before the copy if its target has a valid record of 0.5.0, whose copy consoles can install. By the code, a token of the new format cannot use that channel until its target is migrated.
- **Test.** `tests/e2e/cases/mirrors/full_disk_blocks_rollback_during_migration.py`.
