# `discard` failed on a full XFS volume

`discard_fails_on_full_disk`, found by an independent model tester (updates). It freed nothing.

**Cause.** It created the staging file in order to lock and delete it.

**Fix.** It opens that file only if one exists. If the lock file of the state directory cannot be created, no command holds it, and the preload is
removed first.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/discard_fails_on_full_disk.py`.
