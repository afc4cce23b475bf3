# Open: `discard` ignores a fetch that waits to update a directory

Case `discard_ignores_waiting_fetch`, found by an independent model tester (clients, by reading).

**Symptom.** `discard` exits 0 and deletes the preload, so the waiting fetch downloads the version at its release. No output is wrong.

**Cause.** A waiting fetch of a directory holds no lock, so that a preload, a hotfix and `commit` can run beside it.

**Fix.** Open. A sentence in the manual that allowed this was removed again, because it weakened a promise. Untried: a shared lock during the wait
that only `discard` tests. The `FileSystem` interface has only exclusive locks.

**Cost.** None.

**Tests.** The case, which is expected to fail.
