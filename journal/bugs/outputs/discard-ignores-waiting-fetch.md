# `discard` ignored a fetch that waited to update a directory

Case `discard_ignores_waiting_fetch`, found by an independent model tester (clients, by reading).

**Symptom.** `discard` exited 0 and deleted the preload, so the waiting fetch downloaded the version at its release. No output was wrong.

**Cause.** A waiting fetch of a directory held no lock, so that a preload, a hotfix and `commit` can run beside it.

**Fix.** It takes the first free one of 8 locks that only `discard` tests. That has the effect of a shared lock, which the `FileSystem` interface lacks, and reuses the files of killed
fetches. A fetch that gets none still runs.

**Rejected.** A sentence in the manual that allowed the fault weakened a promise. A file that names the process needs no open descriptor, but works neither on Windows nor between
PID namespaces, and a copy of it would block `discard` elsewhere.

**Cost.** The wait keeps a file open on the volume, as that of a preload or of a single file does, so the volume cannot be unmounted meanwhile. A ninth waiting fetch has no lock.

**Tests.** The case, and `ended_wait_blocks_discard`.
