# SYN probes used up the connection limit of a gateway

An independent model tester (loss bursts) found `syn_probes_exhaust_connection_limit`, a regression of [the probes](../transfers/tcp-fetch-times-out-in-loss-burst.md). Behind a gateway that tracks 256 connections
per host, an outage of 18 s ended the fetch with exit 3. We had noted the entries as a cost, and had not seen that they outlast the outage.

**Cause.** Each of the 400 probes had a new source port, and a gateway keeps an unanswered SYN for 120 s. It then dropped the real attempts.

**Fix.** The probes rotate through 24 ports. We did not use one port, because Linux limits its replies to new SYNs on one half-open connection to two per second by default.

**Cost.** The fetch through a burst of 390 packets takes 15.9 s instead of 14.3 s. The portable socket driver cannot choose a port, so Windows sends no probes.

**Test.** The case.

**A wrong gateway in the test.** The case failed in 6 of 156 runs of the correct client. Its rule was `ct count over 256`, and in those runs the kernel dropped packets while it tracked only 68 connections;
about 600 SYNs, most of them repetitions, had passed the rule. The gateway is now a set of 256 source ports with the same timeout, and the case also fails if that set has ever refused a packet.
The client then passed 86 of 86 runs, and one that takes a new port for each probe failed 6 of 6.
