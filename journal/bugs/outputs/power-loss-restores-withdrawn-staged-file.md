# A power loss restored a withdrawn staged file

`power_loss_restores_withdrawn_staged_file`, found by an independent model tester (history). A fetch had erased the staged version and exited 4. After
the power loss, `commit` installed it.

**Cause.** No directory was synced after the removal of a staged single file and its record.

**Fix.** Both directories are synced, and the record goes before its source. The removal of a preload is synced too.

**Cost.** Up to three directory syncs in each removal.

**Test.** `tests/e2e/cases/outputs/power_loss_restores_withdrawn_staged_file.py`, and `DurabilityTest.DiscardedFileStaysDiscardedAfterAPowerLoss`.
