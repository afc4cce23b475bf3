# `release --at` of a past time returned before the release

Case `past_release_returns_under_embargo`, found by an independent model tester (history).

**Symptom.** With origins 120 ms apart, a fetch directly after the command exited 5.

**Cause.** The origins release a scheduled name only after they have compared their clocks and read a quorum, which takes about two round trips among them.

**Fix.** If the time has passed by its own clock, the command reads the name until it is public. After 5 s it warns instead.

Rejected: to turn a past time into an immediate release. A wrong clock of the build server would then release early.

**Cost.** At least one more read for such a command, and 5 s if its clock is ahead.

**Tests.** The case.
