# A repair by root blocked the player's updates

`unwritable_displaced_directory_blocks_updates`, found by an independent model tester (updates). An edited file stayed in `backup` unreported, and
every later fetch exited 6.

**Cause.** Root had created `displaced`, and a backup had no other destination.

**Fix.** It falls back to `NAME.rankcast-displaced-N` in the state directory, which also needs no new directory on a full disk. Root gives a new
directory to the user who owns both its parent and the output.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/unwritable_displaced_directory_blocks_updates.py`.
