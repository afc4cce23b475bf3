# SYN probes exceeded a path's budget

An independent model tester (loss bursts) found `syn_probes_exceed_budget`, a regression of [the probes](tcp-fetch-times-out-in-loss-burst.md). A TCP path with `budget=500kB`
transferred 570 kB after three outages of its router.

**Cause.** The budget counts datagrams, and a probe has none.

**Fix.** Each probe counts as 220 bytes. A path with less than 880 kB left sends none, so that outages cannot use up a small budget.

**Cost.** Such a path needs longer to outlast a loss burst.

**Test.** The case, and `TcpLossBurstTest.SendsNoProbesWithASmallBudget`.
