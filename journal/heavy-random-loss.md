# Random loss above 10% in a group

Figures are simulated, from endless flows on 12 to 16 seeded links per class: 4 to 40 faces, 1 to 20 Mbit/s each, 15 to 100 ms.

**Problem.** A face in a group counted all loss above 10% as congestion. No lower rate removes random loss, so at 15 to 30% the faces of an idle link kept 1 to 6% of it, and
fetches behind a lossy parent failed. The cap had a reason: a baseline can include an overload that the pauses have not ended.

*Full* and *idle* are the worst utilization with 15 to 30% random loss, on a shared link and on private links. The other columns are the drops of 20 faces with 0 to 10% random loss:
behind a 5 ms buffer, behind a policer, and from four routers that probe at different times. Their tests allow 7%, 5% and 33%.

| Option | Full | Idle | Short buffer | Policer | Unsynchronized |
|---|---|---|---|---|---|
| The cap (0.4.0) | 0.02 | 0.01 | 6.5% | 4.5% | 24% |
| No cap | 0.93 | 0.60 | 8.0% | 6.4% | 34% |
| No cap if the baseline is one standard error above 10% | 0.93 | 0.72 | 7.0% | 5.3% | 34% |
| ... and no lower than the loss between the probes | 0.93 | 0.78 | 6.8% | 5.6% | 34% |
| No cap once the hint has fallen by 30% and the loss has not | 0.93 | 0.80 | 6.7% | 4.9% | 32% |
| No cap if the baseline is significantly above 10%, and the buffer is not full | 0.93 | 0.66 | 6.5% | 5.4% | 25% |
| ... with fast growth under such loss, and no tolerance for other groups (kept) | 0.93 | 0.78 | 6.4% | 5.1% | 27% |

- The fall of the hint looked like the rigorous test, because a full link never lowers the total. But faces pass it at different times, and the first fill the link: the slowest had 0.68 of the mean
  instead of 0.9.
- One face cannot tell unsynchronized overload from random loss by its loss: a baseline has about 8 packets, and the others' load hides its effect. It can by the *skew* of its delay. A full
  buffer bounds the delay from above, so the delay is above its mean for most of the time. A buffer with room bounds it from below. This needs no base delay, which such a face never sees.
  The third moment was worse than the time above the mean (31% drops), because the pulses dominate it.
- The first margin, two standard errors but at most 4 points, failed the policer's test in 19 of 30 seeds, against 6 with the cap. Three standard errors and at most 6 points fail 8, and raise the worst idle link to 0.95.
  A second baseline with a history of 300 packets failed 7, but left 0.28 of a link in the 10 s after 30% loss began.

With the kept design, 12 to 17% loss leaves at least 0.96. Two seconds after 30% loss ends, the worst group has 0.98 of its link (0.12 before), and a lone face 0.99.

| Whole fetches, one seed | 0.4.0 | Now |
|---|---|---|
| 36 consoles with two links, 20% loss at their ports: median stretch | 5.4 | 1.25 |
| 8 edges behind a parent with 30% loss | Most fetches fail | p95 stretch 1.06 |

**Open.** Heavy loss makes each baseline withhold up to half of the rate for 130 ms, which costs up to 7% of a shared link.
