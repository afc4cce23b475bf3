# Two wrong clocks among five released early

Case `one_site_of_wrong_clocks_releases_early`, found by an independent model tester (history). `968c958` has the fault too.

**Symptom.** With five origins up, the two of one site ended an embargo 30 minutes early. Their clocks were ahead, and the other three were 40 ms or more away.

**Cause.** An origin took the majority of the clocks that it had sampled so far. Sampling starts with the schedule, so after the first answer, two clocks were two of two.

**Fix.** A reachable origin counts before its first sample, as a clock that has not reached the time. At least half of all origins must have reached it in any case.

**Rejected option.** A majority of all origins would stop two survivors of four that have no samples of the others, although they are a read quorum. Two wrong clocks among four therefore
still release early if their origins have reached neither of the others since the schedule was set.

**Cost.** Three survivors of five that have no samples of the others wait for the slowest of their clocks.

**Tests.** The case, and `ClockQuorumTest`.
