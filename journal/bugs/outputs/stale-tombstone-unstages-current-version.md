# An outdated withdrawal unstaged the current build

Case `stale_tombstone_unstages_current_version`, found by an independent model tester (review of the fixes).

**Symptom.** A fetch exited 3 through a router with the withdrawal of an earlier build of the staged name, and `commit` then exited 4.

**Cause.** Only the sequence number of a manifest was compared with the staged one.

**Fix.** The resolution also has the number of a withdrawal. One that the resolver has accepted with exit 4 needs no comparison.

**Cost.** None.

**Tests.** The case.
