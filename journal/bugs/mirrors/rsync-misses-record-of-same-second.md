# rsync missed a record that changed twice in a second

Found by an independent model tester.

**Symptom.** The web server kept a channel's old target.

**Cause.** Both files had the same size and modification second.

**Fix.** The run waits for the next second before it replaces such a file.

**Tests.** `rsync_misses_record_of_same_second`.
