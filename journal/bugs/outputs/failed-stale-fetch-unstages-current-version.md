# A failed fetch through an outdated router unstaged the current build

Case `failed_stale_fetch_unstages_current_version`, found by an independent model tester (clients and libraries).

**Symptom.** A preload exited 3 through a router with an earlier record of the staged name, and `commit` then exited 4.

**Cause.** Only one of the three callers that detect a replaced build compared the sequence numbers.

**Fix.** The comparison is in the function that they share.

**Cost.** None.

**Tests.** The case.
