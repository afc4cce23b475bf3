# A scheduled switch missed a concurrent `unpublish`

Case `switch_misses_concurrent_unpublish`, found by an independent model tester (history).

**Symptom.** `channel set --at-release` and an `unpublish` of its target both exited 0 without a warning, and the switch never happened.

**Cause.** The command looked up the target two requests before it stored the switch. An `unpublish` in between found no switch.

**Fix.** It looks the target up again after the switch is stored, which completes an unfinished `unpublish`, and exits 4 if the target is gone.

**Cost.** One more read, concurrent with that of the channel.

**Tests.** The case.
