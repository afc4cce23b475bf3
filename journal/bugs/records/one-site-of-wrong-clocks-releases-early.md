# Two wrong clocks among five released early

Case `one_site_of_wrong_clocks_releases_early`, found by an independent model tester (history). `968c958` has the fault too.

**Symptom.** With five origins up, the two of one site ended an embargo 30 minutes early. Their clocks were ahead, and the other three were 40 ms or more away.

**Cause.** An origin took the majority of the clocks that it had sampled so far. Sampling starts with the schedule, so after the first answer, two clocks were two of two.

**Fix.** A reachable origin counts before its first sample, as a clock that has not reached the time.

**Failed attempt.** The first fix also required half of all clocks. [One slow clock then delayed three survivors of five](slow-clock-delays-release-of-three-survivors.md).

**Cost.** None.

**Tests.** The case, and `ClockQuorumTest`.
