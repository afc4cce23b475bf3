# An overtaken `release --at` of a past time reported success

Case `overtaken_past_release_reports_success`, found by an independent model tester (a check of a fix).

**Symptom.** An overtaken `release --at` with a time in the past exited 0, but the name stayed under embargo.

**Cause.** The [rule for overwritten release times](overtaken-postponement-exits-unavailable.md) excluded only `release` without `--at`.

**Fix.** It holds only while the command's time is still ahead. Otherwise the command exits 3, as before.

**Cost.** None.

**Tests.** The case.
