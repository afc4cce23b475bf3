# A recovery on Btrfs kept the files that the version had dropped

`btrfs_power_loss_keeps_obsolete_files`, found by an independent model tester (updates). After a power loss in `commit.removing`, `recover` reported
`completed` for a mixture of two versions.

**Cause.** Btrfs can replay the new name of a rename and keep the old one. The recovery took the old name for a new file of another program.

**Fix.** If both the backup and the path have the recorded content, the backup is removed and the move is repeated. A rollback likewise removes a
backup whose path already has its content. A plain second rename does not work, because it has no effect on two names of one inode.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/btrfs_power_loss_keeps_obsolete_files.py`, and `DurabilityTest.OldNameThatSurvivesItsRenameIsRemoved`.
