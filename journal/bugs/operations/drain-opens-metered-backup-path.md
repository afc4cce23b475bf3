# A regression: a drain opened a metered path

Case `drain_opens_metered_backup_path`, found by an independent model tester (review of the fixes).

**Symptom.** A console with a drained path, a dead one and a metered backup used the backup.

**Cause.** The [fix for drains](drain-ignores-router-of-other-path.md) took any open face for another router.

**Fix.** The other path must have delivered within the last second or, while the fetch is idle, reach the origins.

**Cost.** None.

**Tests.** The case.
