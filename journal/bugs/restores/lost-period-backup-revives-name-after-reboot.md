# A backup of the lost period revives a withdrawn name after a reboot (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** A build is published and unpublished in a period that a recovery has lost, and no router knows it. One origin gets a backup with that build while the other two reboot. Consoles fetch it again.
- **Cause.** Without a read quorum of reliable stores, the name may be a commit that a snapshot lacks, so the origins keep it; see [the earlier fix](../records/later-backup-revives-lost-name.md).
- **Fix to try.** A store that has the recovery's epoch also has every name that the recovery has kept, so it could count for earlier epochs without a witness.
- **Test.** `tests/e2e/cases/restores/lost_period_backup_revives_name_after_reboot.py`, an expected failure.
