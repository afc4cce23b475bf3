# A staged build blocked its name after a restore of all origins

Case `restored_origins_block_staged_console`, found by an independent model tester (review of the fixes).

**Symptom.** A console had staged a build that the restore lost. Every fetch of that name exited 3, although all origins confirmed the record.

**Cause.** A regression of [repeated-preload-erases-current-build.md](repeated-preload-erases-current-build.md), which assumed that a lower sequence number is
always outdated.

**Fix.** If the origins confirm the refused record, the fetch begins its content again without the comparison.

**Cost.** An installation leaves the preload of such a lost build on the disk, until the next preload or `discard`.

**Tests.** The case.
