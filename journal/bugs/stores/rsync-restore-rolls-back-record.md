# A restore with `rsync` rolled a record back unnoticed

Case `rsync_restore_rolls_back_record`, by a model developer, from a lead of an independent model tester (operator).

**Symptom.** A live backup read the records before a postponement, and the markers after it. After `rsync -a` over the store, the origin voted with one that had missed the postponement, and confirmed the earlier time.

**Cause.** That of [rsync-restore-skips-verification.md](rsync-restore-skips-verification.md): the markers, the witness and the number of records were all unchanged.

**Fix.** A record file that has been put back since the last marker makes the store count as restored. The origin's own writes cannot look like that, because each is modified after the previous marker.

**Cost.** One `stat` per record file at each start.

**Tests.** The case.
