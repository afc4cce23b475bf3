# A separated record no longer matches its game

Case `detached_record_blocks_update`, found by an independent model tester (a review of the product rules).

**Symptom.** After a merged record was separated, the game's update exits 6 if a directory becomes a file. Otherwise it can keep old files
(`detached_record_keeps_files_of_old_version`). `968c958` deletes the game instead.

**Cause.** `detach_merged_records()` removes all names from the record, so no rule that needs a similar name can match.

**Fix.** Open. Keeping the names of the other channel and its versions is untried.

**Cost.** None.

**Tests.** Both cases, which are expected to fail.
