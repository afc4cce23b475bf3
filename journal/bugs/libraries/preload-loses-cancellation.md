# A commit dropped a cancellation

Case `preload_loses_cancellation`, found by an independent model tester (libraries).

**Symptom.** A waiting preload that was cancelled during its last sync went on to wait for the release. The destructor blocked, and the command
ignored SIGTERM.

**Cause.** A commit normally ends the fetch, so it dropped cancellations and errors of the resolver. The commit of a waiting preload does not end it.
A withdrawal in that time was lost in the same way.

**Fix.** Both are now state, which the fetch applies when the commit leads to a wait.

**Cost.** None.

**Tests.** The case, and two tests of `InterruptedFetchTest`.
