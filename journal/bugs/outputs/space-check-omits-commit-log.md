# The space check omitted the commit log

Case `space_check_omits_commit_log`, found by an independent model tester (clients and libraries).

**Symptom.** With 30,000 files, a disk that had 500 kB more than `disk_bytes` passed the check. Each fetch then exited 6 after its download, without the missing amount.

**Cause.** The check and the estimate counted only the changed entries. The log, its copy and the record grow with the whole file table.

**Fix.** Both count these three, if they have at least 64 KiB in total. A failed write also removes its temporary file.

**Cost.** An update asks for about three times the size of its index more, although it can do without the copy. It encodes the index twice more, which was not timed. An update that
only deletes files or changes modes is still not checked.

**Tests.** The case, with fewer files than the tester's.
