# Links whose rate varies quickly

Figures are simulated, from 12 seeded traces of 60 Mbit/s and 50 ms, with 10 ms of jitter and a log-normal rate (sigma 0.6) that changes every 100 ms.

**Problem.** A console used half of such a link. A queue of 3 ms is empty right after the rate rises, and the controller needs several loop delays to follow.

| Target delay | Median utilization | Median p95 queue |
|---|---|---|
| 0.4.0 | 0.54 | 76 ms |
| 10 ms more | 0.71 | 152 ms |
| 25 ms more | 0.82 | 235 ms |
| 50 ms more | 0.89 | 294 ms |
| Up to 30 ms more, from the measured variation (kept) | 0.82 | 231 ms |
| Our BBRv3 | 0.97 | 436 ms |

This is a real trade-off. The queue grows by far more than the target, because a fuller link has more packets in flight when its rate drops. A launcher that prefers latency can set a rate limit.

The variation is the mean slope of the delay over 100 ms, outside the probes, less the jitter. The dispersion would be more direct, but jitter makes it useless at that time scale. A threshold of 4% leaves
constant links, jitter, stalls and groups with their median queue. At 2%, groups behind CoDel rose from 13 to 18 ms. Twice the gain gave 0.84.

One slow group still raised its own p95 queue from 47 to 120 ms, because its oscillation looked like variation. A slope now counts only if the dispersion varies too. And a varying link can pass for a competitor, whose
rate cap then gave a stretch of 1.41 in 1 of 5 seeds, so the cap does not apply there. Whole fetches have a median stretch of 1.20 to 1.24 (1.9 to 2.0 in 0.4.0).
