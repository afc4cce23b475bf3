# An oscillation on long paths

**Problem.** Alone on a kernel link of 16 Mbit/s and 279 ms, a console had 0.92 of the capacity and a p95 queue of 82 ms. [The simpler controller](congestion-model.md) had 0.99 and 18 ms.
The simulator showed it once a link had 0.3 ms of jitter, which makes the dispersion too uncertain to cap the rate.

**Cause.** A face converts the error of a probe into a drift per second, and multiplies that by the loop delay. At 340 ms, one distorted probe cut the rate by a quarter. The swing of the queue distorted the next probe.

Simulated, 20 links of 150 to 400 ms (`congestion_benchmark alone-long`):

| Change, alone | Worst utilization | p95 queue in ms: median, worst |
|---|---|---|
| None | 0.92 | 43, 172 |
| The drift counts at most 100 ms of loop delay (kept) | 0.96 | 21, 62 |
| No drift on a private link | 0.97 | 21, 90 |
| Irregular dispersion alone does not mark a link as varying | 0.92 | 37, 147 |

Two more steps followed, on 24 links. The last row has both.

| Further change, alone | Worst utilization | p95 queue in ms: median, worst |
|---|---|---|
| None | 0.94 | 23, 73 |
| A link varies only if its rate is 5% from its mean. The face's own oscillation had counted, and raised the target by 30 ms | 0.97 | 21, 49 |
| Start-up has the low gain above 1.25 times the link's rate. One link had overshot to three times, with 760 ms of queue | 0.96 | 18, 73 |
| A lower gain of the delay law on long paths (not kept) | 0.95 | 27, 69 |
| Kept | 0.98 | 18, 45 |

The first of them lost the reserve of a real cellular link of 100 Mbit/s (0.73 of its capacity instead of 0.82), whose jitter hides its rate. So the dispersion now counts as steady only below 0.2 ms of jitter, and within 10% as before.
On 24 new long links, the worst utilization is 0.97 with either rule, and 0.90 without.

The queues include start-up. No drift on a private link would remove the signal with which a lone face yields to a newcomer. The kept one lowered the slowest face of a crowd from 0.95 to 0.94 of the mean.
