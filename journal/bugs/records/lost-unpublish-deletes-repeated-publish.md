# After a restore, a lost tombstone deleted a repeated publish

Case: `lost_unpublish_deletes_repeated_publish`. Found by an independent model tester (history).

A paused router returned a tombstone that the restored origins had lost. It outnumbered the publish that followed the restore, and every origin deleted its copy.
[edge-router-hides-release-after-restore.md](edge-router-hides-release-after-restore.md) has the cause, the fix and its cost. The case is the test.
