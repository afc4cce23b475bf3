# `verify` reported intact files as damaged

`verify_reports_damage_without_descriptors`, found by an independent model tester (libraries). With 4 to 7 free descriptors, it exited 7.

**Cause.** Every failure to open or read a file counted as a difference.

**Fix.** File errors have a cause. A shortage or a sharing violation fails the scan. A denied access fails `verify`, whereas a fetch still replaces
that file. An unreadable block remains a difference.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/verify_reports_damage_without_descriptors.py`, and `DurabilityTest.TransientErrorOfTheScanIsNoDifference`.
