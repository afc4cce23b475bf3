# How often a receiver reports

**Problem.** Feedback took a fifth of a router's CPU time in a release. A receiver sent one report per 24 Data packets, and more on a large change of its rate.

Figures are simulated. We did not measure the CPU time.

| Option | Result |
|---|---|
| One report per 48 packets | Endless flows, 16 links in each of 18 classes: no change beyond the noise, except that the slowest resumed face had 0.51 of its share instead of 0.72. A small release, 3 seeds: 20% fewer uplink bytes, at a mean of 33.5 s instead of 33.7 s |
| ... and half as many immediate reports | 2% fewer bytes, at 34.2 s |
| One per 48 packets, but at least one in 12 ms | Slow faces are unchanged. A rate-limited fetch exceeded its limit by 9% after a path failed, and the end of one small fetch was late |
| ... and only after 10,000 packets (kept) | Those two are as before. A small fetch costs little CPU time, and its time depends on single reports |
