# A forked child waited for its parent's threads

Case `forked_child_hangs_at_exit`, found by an independent model tester (review of the fixes).

**Symptom.** A child that called `exit()` after a failed `exec` hung if the launcher had a global `Fetch`. In the released build, one deleted its
parent's staging file.

**Cause.** The destructors ran in a process that had none of the threads.

**Fix.** In another process than the one that made them, a `Fetch` and a `Client` release nothing.

**Cost.** None.

**Tests.** The case.
