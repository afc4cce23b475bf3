# A write before the rename of a first installation went unnoticed

`write_before_first_rename_is_missed`, found by an independent model tester (updates). The fetch exited 0 with other bytes. The manual listed that as
a limit.

**Cause.** The last check preceded the rename of `root/`.

**Fix.** The entries are checked again after the rename, and a difference gives exit 6. A recovery checks them before its rename, and rolls back.

The output is not renamed back. The player can have saved a file in it by then, which the removal of `root/` would delete.

**Cost.** One `stat` for each entry. A write after that check is an edit of an installed file, which no order of steps excludes.

**Test.** `tests/e2e/cases/outputs/write_before_first_rename_is_missed.py`, and `DurabilityTest.WriteBeforeTheRenameOfTheRootFailsTheFetch`.
