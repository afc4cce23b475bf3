# SIGXFSZ on the caller's thread

Case `commit_dies_of_file_size_signal`, found by an independent model tester (libraries).

**Symptom.** Under a file size limit, `rankcast_commit_output` killed the launcher.

**Cause.** Only the library's own threads blocked SIGXFSZ. Commits, recoveries and the publish library write on the caller's thread or on threads that
inherit its mask.

**Fix.** The two system calls that can raise the signal block it, and consume it after EFBIG. The mask of the library's threads is gone.

Rejected: running each call on a library thread. A recovery would then fail where threads are exhausted, and each new entry point would need it too.

**Cost.** Two `sigprocmask` calls per write; not measured.

**Tests.** The case.
