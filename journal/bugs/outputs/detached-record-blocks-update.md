# A separated record no longer matches its game

Case `detached_record_blocks_update`, found by an independent model tester (a review of the product rules).

**Symptom.** After a merged record was separated, the game's update exits 6 if a directory becomes a file. Otherwise it can keep old files
(`detached_record_keeps_files_of_old_version`). `968c958` deletes the game instead.

**Cause.** `detach_merged_records()` removes all names from the record, so no rule that needs a similar name can match.

**Fix.** The record loses only the names of the product that leaves it; see [product-identity.md](../../product-identity.md), also for the cost.

**Tests.** Both cases.
