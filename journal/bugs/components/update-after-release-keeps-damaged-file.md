# The update at a scheduled release kept a damaged file

- **Found by** an independent model tester.
- **Symptom.** Without any option, the update exited 0 with a kept file that the disk had damaged after the check before the release.
- **Cause.** For 15 minutes, a stamp of that check exempted a file from every read.
- **Fix.** Only `--trust-unchanged` runs that check and uses its stamps. [disk-pipeline.md](../../disk-pipeline.md#before-a-scheduled-release) has the cost.
- **Tests.** `tests/e2e/cases/components/update_after_release_keeps_damaged_file.py`, and `DiskPipelineTest.OnlyATrustingUpdateReliesOnTheCheckBeforeARelease`.
  That test and the case `release_waits_for_scan_of_installation` demanded the skipped reads by default, which P1 forbids. Both now demand them with the option.
