# A waiting fetch used a second state directory

Case `waiting_fetch_ignores_state_of_linked_output`, found by an independent model tester (clients and libraries).

**Symptom.** A fetch began to wait before the disk behind its output link was mounted. It found no record, and left every replaced file in the game.

**Cause.** The path is resolved once, at the start, which leaves a dangling link unresolved. The check of the link came after the wait.

**Fix.** The fetch refuses the link at its start ([dangling-output-link-strands-download.md](dangling-output-link-strands-download.md)). It also exits 6 if the
directory has become a link during its wait.

**Cost.** Such a fetch must be started again.

**Tests.** The case.
