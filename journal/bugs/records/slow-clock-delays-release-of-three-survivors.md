# One slow clock delayed three survivors of five

Case `slow_clock_delays_release_of_three_survivors`, found by an independent model tester (a check of a fix).

**Symptom.** With 3 of 5 origins running, one slow clock delayed a scheduled release.

**Cause.** The [fix for two fast clocks](one-site-of-wrong-clocks-releases-early.md) required half of all clocks, which is all three.

**Fix.** A majority of the clocks that an origin reaches or has sampled suffices again. One slow clock beside two correct ones cannot be told from two fast clocks beside a correct one, and the manual promises
to tolerate one wrong clock.

**Cost.** Two fast clocks among five release early if two further origins have been unreachable since the schedule was set, as in `968c958`.

**Tests.** The case.

**A related cost.** The clock of a stopped origin is extrapolated 0.1% slow, which is twice the kernel's largest frequency correction. Where the majority needs that clock, a release is 86 s late
per day of the outage (computed). That is deliberate: without the margin, the drift of the one remaining clock could release early.
