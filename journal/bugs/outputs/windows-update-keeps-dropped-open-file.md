# A Windows update kept a dropped file that was open

`windows_update_keeps_dropped_open_file`, found by an independent model tester (libraries). The fetch exited 0, and no later one removed the file.

**Cause.** A sharing violation counted as other bytes, so the file counted as the user's.

**Fix.** It fails the fetch before its download; see [verify-reports-damage-without-descriptors.md](verify-reports-damage-without-descriptors.md).

**Cost.** `--stage` also exits 6 while the game holds a file without sharing reads.

**Test.** `tests/e2e/cases/outputs/windows_update_keeps_dropped_open_file.py`, and `DurabilityTest.TransientErrorOfTheScanIsNoDifference`.
