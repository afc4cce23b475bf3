# A controller on a published model

**Question.** The controller's laws and estimators have 1,800 lines and 124 constants, many of them fitted in the simulator. Would a much simpler one, on a published model, do as well, now that routers order their ports?

**Answer.** On ordinary links, in crowds and in the main job, yes. But it collapses on some links where TCP works, and each repair rebuilt a part of the present controller. The present one stays.

Figures are simulated unless they say otherwise. `congestion_benchmark` runs the endless flows. Both alternatives follow their models from memory, and copy no code.

## BBR version 3

It ran at the receiver, in 228 lines, and subtracted the random loss that its slow phases showed. It was not tuned. The commit "Run the congestion benchmark on 31 classes of seeded links" removed it.
Each class had 12 links, and the columns differ in the most loss that BBR accepted as random.

| Class | Figure | Present | BBRv3, 0% | 10% | 35% |
|---|---|---|---|---|---|
| Alone, 0 to 4% loss | Worst utilization | 1.00 | 0.06 | 0.93 | 0.93 |
| | Median and worst p95 queue, ms | 8, 16 | 18, 107 | 29, 107 | 29, 107 |
| Alone, 15 to 30% loss | Worst utilization | 0.90 | 0.01 | 0.02 | 0.85 |
| Alone, policer | Worst utilization; drops | 1.00; 1.4% | 0.07; 1.5% | 0.76; 5.1% | 0.52; 10% |
| Cellular | Median utilization; p95 queue, ms | 0.83; 231 | 0.18; 1 | 0.95; 419 | 0.97; 436 |
| Beside 1 to 8 BBR flows | Lowest share; links above 2 | 0.75; 7 | 0.04; 4 | 0.28; 7 | 0.73; 7 |
| Beside 1 to 8 CUBIC flows | Lowest share; links above 2 | 0.70; 3 | 0.58; 7 | 1.19; 7 | 1.19; 8 |
| 4 to 40 faces, FIFO | Slowest face over the mean; drops | 0.96; 0% | 0.62; 3.6% | 0.54; 15% | 0.25; 35% |
| The same, policer | | 0.90; 3.2% | 0.48; 4.6% | 0.37; 15% | 0.22; 33% |
| The same, 15 to 30% loss | | 0.93; 0% | 0.58; 0% | 0.58; 4.3% | 0.19; 22% |

Its probes miss the goal of 25 ms for a game's packets by design. In a crowd, one flow's slow phase does not end the overload of the others, so it learns their congestion as random loss.
Any controller needs the senders' common pause for that.

## FAST TCP's law

The commit "Add a controller on FAST TCP's law, as an experiment" has it: 312 lines and 27 constants, selected in all programs by an environment variable. It shares the sampler, the dispersion and the clock correction with the present one.

- The pacing rate is the arrival rate, corrected by the error of the queueing delay. The target falls with the logarithm of the rate, as in Poseidon. The queue therefore encodes the fair rate, and no pulse is needed.
- After significant loss, the rate may exceed the delivery rate only by the random loss and a growing margin. The common pause shows the base delay and the random loss.
- As in Copa, a queue that never drains selects a competitive mode. It uses TFRC's equation, or 42% of the link if that implies too many flows.
- Coupled faces add their rates in the target, and the sender's hint equalizes a group.

| Step | Effect |
|---|---|
| First version | Equal to the present controller alone and behind a FIFO. A shared policer dropped 39%: a face that had learned the overload as random loss saw no limit |
| A loss margin of 0.9 standard errors instead of 1.5 | 2% drops there, but 0.90 instead of 0.97 of the worst link with burst loss |
| Loss with queueing noise counts as a competitor | Links below 0.7 shares beside BBR behind an AQM: 7 of 12 to 0 or 1 |
| A group that shortens its own queue leaves the competitive mode | Without it, faces took each other for TCP and filled 190 ms of buffer. One link of 12 still does |
| 170 pairs of simultaneous perturbation on 23 constants | No visible gain. No constant moved by more than two thirds |
| A new base delay after a pause without effect; a reserve for varying links | Cellular links: 0.74 of the capacity at a p95 queue of 69 ms, 0.84 at 107, 0.90 at 164. The present controller has 0.91 at 197, so both are on one curve |

The comparison used seeds that no tuning had. The first three blocks lack the last step, and the main job also lacks the tuning.

| Workload | Figure | Present | FAST |
|---|---|---|---|
| Main job, `32-cores`, seed 1 | Mean over the ordered schedule; p99 `pooled_stretch` | 1.149; 1.17 | **1.133; 1.15** |
| 48 kernel links up to 100 Mbit/s, real processes, one run | Starved; excessive | **0**; 9 | 2; 8 |
| Endless flows, 24 links per class: alone | Worst utilization; median p95 queue, ms | 1.00; 15 | 1.00; 9 |
| ... with a fast clock, or cellular | Worst utilization | 1.00, 0.77 | 0.55, 0.53 |
| ... crowd behind a FIFO | Slowest face over the mean, worst link | 0.88 | 0.90 |
| ... crowd behind a 5 ms buffer | Drops: median, worst | 7.2%, 8.9% | 2.6%, 15% |
| ... routers that probe at different times | Slowest face, worst link | 0.23 | **0.01** |
| ... beside BBR; on cellular links | Lowest share | 0.25; 0.80 | **0.02; 0.00** |
| ... crowd beside CUBIC | Links below 0.7 shares | 1 | 10 |
| `sweep_sharing.py mixed`, 8 seeds | p50 and p99 `fair_stretch` | 1.12, 1.58 | 1.14, 1.70 |
| `sweep_links.py classes`, 5 seeds | Worst stretch: short buffer, changing rate, changing delay | 1.04, 1.20, 1.08 | **6.4**, 1.56, 1.40 |
| | ... round trips of 0.3 to 1 s | 1.22 | 1.10 |
| `congestion_test` | Failed tests, of 152 | 0 | 25 |

The main job's difference is from one seed, and the job varies by as much between real runs. The tests were written for the present controller, which favors it.

**What the comparison taught.** A sixth of the code gives nearly all of the mean result, and the rest buys the worst cases. It also showed that the present controller [oscillated on long paths](long-paths.md).
