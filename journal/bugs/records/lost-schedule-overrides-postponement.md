# After a restore, a lost schedule overrode a postponement

Case: `lost_schedule_overrides_postponement`. Found by an independent model tester (history).

A paused router returned a record that the restored origins had lost. It outnumbered the postponement that followed the restore, and the build went public.
[edge-router-hides-release-after-restore.md](edge-router-hides-release-after-restore.md) has the cause, the fix and its cost. The case is the test.
