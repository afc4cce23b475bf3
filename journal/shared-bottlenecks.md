# Sharing a bottleneck

Figures are simulated unless they say "measured". [congestion-control.md](../docs/congestion-control.md) describes the result.

## Problem

Each receiver decided alone ([the earlier design](congestion-control.md)). A latecomer took the standing queue for base delay,
learned the overflow as random loss, and sent more. Measured: 20 consoles behind a 500 Mbit/s `tbf` lost 66% of their packets,
and the slowest got 1% of its share. Only the common sender can empty a shared queue.

## Designs

Both new designs implement `CongestionController` and use synchronized drains.

- **Price** (commit `2f21c72`, removed by the next one): proportional-integral control of ln(rate) towards one price for delay
  and loss, with the pooled loss. Its constants came from a packet-level model and were not tuned again, which favors the other design.
- **Arrival rate** (chosen): a gain on the measured arrival rate, separate laws for delay and loss, the link rate from
  dispersion, and a fair rate from the sender.

12 seeds per case that no tuning used, up to 200 consoles and 150 Mbit/s, at commit `3122f1e`. Cells are medians of p99
`fair_stretch` / drops in % / p95 queue in ms, or stretch on private links.

| Case | Earlier design | Price | Chosen | ... without fair rate | ... without pooled loss | ... without both and without drains |
|---|---|---|---|---|---|---|
| FIFO | 1.27 / 3.4 / 64 | 1.19 / 0.0 / 18 | 1.13 / 0.1 / 23 | 1.20 / 1.0 / 33 | 1.12 / 0.1 / 23 | 1.26 / 6.8 / 41 |
| FIFO, worst seed | 3.83 / 65 / 189 | 1.54 / 1.5 / 43 | 1.29 / 1.9 / 37 | 2.81 / 12 / 94 | 1.30 / 1.9 / 37 | 3.30 / 31 / 111 |
| 5 ms buffer | 1.42 / 30 / 43 | 1.33 / 4.7 / 6 | 1.13 / 3.8 / 9 | 1.21 / 4.9 / 9 | 1.25 / 8.6 / 9 | 1.29 / 29 / 10 |
| Policer | 1.25 / 27 / 18 | 1.25 / 12 / 1 | 1.13 / 5.0 / 11 | 1.28 / 8.6 / 11 | 1.16 / 9.6 / 11 | 1.27 / 29 / 11 |
| Start in one second | 1.20 / 59 / 56 | 1.19 / 17 / 41 | 1.12 / 4.1 / 45 | 1.15 / 22 / 56 | 1.14 / 12 / 47 | 1.19 / 39 / 56 |
| Capacity steps | 1.22 / 12 / 58 | 1.27 / 0.9 / 37 | 1.16 / 0.8 / 35 | 1.23 / 3.3 / 39 | 1.15 / 0.7 / 35 | 1.27 / 18 / 53 |
| Private, random loss | 1.035 | 1.056 | 1.036 | 1.037 | 1.036 | 1.034 |
| Private, changing rate | 1.063 | 1.110 | 1.050 | 1.055 | 1.050 | 1.042 |
| Private, RTT of 0.3-1 s | 1.077 | 1.158 | 1.080 | 1.080 | 1.080 | 1.078 |
| Share beside CUBIC, 200 ms buffer, % | | 3-63 | 36-46 | 36-46 | 36-46 | 0-4 |

## What each mechanism gains

| Change | Before | After |
|---|---|---|
| Drains and pooled loss alone, with the fast start-up. I expected that to suffice. Newcomers took up to 40 shares until their first drain | Start in one second: 59% drops | 48%. The fair rate, with drains in start-up, gave 13% |
| A sample that ended at a phase boundary lacked its last spacing, which raised the rate by 15% for each drain | A queue peak of 25 ms every second | None |
| Limit the rate to the link rate from dispersion plus 1%, together with a faster loss law | Private shallow buffers: 12% drops | 1% |
| Ignore the delays of a stall | Hosts that pause for up to 25 ms: 90-98% of capacity | 99-100% |
| A crowd accepts at most 10% random loss | Four senders with unrelated clocks: 31% drops | 15% |
| Keep the send time when the burst size changes | 30 Mbit/s: stretch 1.049, because each longer burst emptied the queue | 1.032 |
| Release the loss law after the overflow of a deep queue, and keep full bursts then | Measured, 400 paced faces that start at once: 77% of capacity | 96% |
| A fair rate only if 75% instead of 25% of the faces are on shared links | Measured, 200 consoles on private links: p99 stretch 1.16, and 1.44 with 10 ms of emulator lag | 1.05 on a less busy machine, and 1.24 with the lag. The earlier design: 1.04 and 1.13 |

The last change also acts where links are shared. On the same seeds, the median p99 `fair_stretch` behind a FIFO went from
1.109 to 1.117, and the seeds that miss the goal from 1 to 1 of 20; with a 5 ms buffer, from 1.199 to 1.221, and the seeds that miss the goal from 2 to 5 of 20.

Constants were tuned by simultaneous perturbation on seeds 20 to 900, in four runs of 2,000 to 5,000 pairs. Only the first two
gained much. The largest surprise: a joining face should take half of the fair rate, not all of it.

## What failed

| Attempt | Result |
|---|---|
| Lower the target delay under congestion loss, for AQMs | No gain, even beside CUBIC under CoDel. A target below 5 ms suffices |
| A minimum drain depth; a later end of start-up far below the fair rate; a shorter loss window in overload; a higher gain for large errors | Each within the noise of 100 to 250 paired runs. Removed |
| A boost of up to 10-25% per loop while the queue is not empty | Worse than none: it oscillates. 3% remains, for senders without a fair rate |
| Shield faces below the fair rate from reductions | Slightly worse |
| One threshold of 1.7 standard errors for all loss tests | False detections held a 100 Mbit/s flow at 70%. The first detection now needs 3 |
| Jitter in the target delay at full weight | Two flows settled at 70:30, because the faster one sees more jitter from the other's bursts |
| Adopt the delay of any drain that had no effect as the base delay | A full queue does not shrink either. It now needs a major share and no recent congestion loss |

## A false fair rate

Checker seeds 300459 and 301381, 2 of 4,000, broke P4 (2.3 times the loss-free time). Loss bursts slowed two faces on private links, and their
rates became a fair rate. Joining faces took half of it and reported that, so it fell further: 408, 150, 132 packets per second. In one seed the
victim was a backbone face, held at 42 of its 14,000 packets per second.

Simulated with `sweep_contention.py --first-seed 8001 --seed-count 20 --max-consoles 60`, so these seeds are no longer untuned:

| Variant | The two seeds | Missed goals of 580 |
|---|---|---|
| Before | Fail | 53 |
| A limited face reports no rate, or repeats the fair rate | Fail | |
| A fair rate needs 5 faces instead of 2 | Pass with 4 and with 6 | 83 |
| The joining limit applies only on a busy path | Pass | 60 |
| The same, but only for a flow whose start-up reached 75% of the link without a fair rate (chosen) | Pass | 52 |

## Router CPU

Measured with 400 paced faces of 3 to 13 Mbit/s on one worker, three alternating runs on a busy machine. Private links keep
bursts of 14 ms. A shared link gets 1 ms of its slowest link, and often only 4 packets.

| Longest burst | Gbit/s per router core |
|---|---|
| 14 ms (4 to 18 packets) | 3.8 (3.8-4.0) |
| 4 packets | 2.7 (2.7-2.9) |
| 2 packets | 2.5 (2.5-2.6) |

Commits `3ec4c8e` (earlier design) and `3122f1e`, measured alternately on an idle 32-core machine, in Gbit/s per core and share of the links' capacity:

| Case | Earlier design | Chosen |
|---|---|---|
| Unshaped clients | 17.2 (17.1-20.1) | 17.7 (15.8-17.8) |
| 2,000 faces of 3 to 13 Mbit/s | 3.3 (3.2-3.4), 96% | 3.7 (3.6-4.4), 94-96% |
| 2,000 faces of 5 to 50 Mbit/s, which saturate the router | 4.5 (4.3-4.9), 88-95% | 4.3 (4.0-4.6), 83-89% |

## Open problems

[fair-rate.md](fair-rate.md) replaces this design's fair rate, and lists the problems of crowds.

- Policers drop several percent. A drain must exceed the overload to show it, so the baseline includes some congestion loss.
- A window-limited TCP flow whose queue stood before the fetch began can leave it under 25% (measured at 300 Mbit/s).
