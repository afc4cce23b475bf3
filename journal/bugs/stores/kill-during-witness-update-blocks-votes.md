# A kill during the update of the witness blocked an origin's votes

Case `kill_during_witness_update_blocks_votes`, found by an independent model tester (origin restarts).

**Symptom.** An origin that was killed on entry to `symlink()` during a publish did not vote after its restart, while one of three origins was
stopped.

**Cause.** The fix for `snapshot_restore_undoes_publish` introduced it. `create_witness()` removed the link and then created it, so a kill in between
left none.

**Fix.** `write_witness()` creates the link under a temporary name and renames it.

**Cost.** One more system call per write of the marker, on tmpfs. Not measured.

**Tests.** The case, which fails without the fix.
