# Clocks that run at different rates

Figures are simulated, from endless flows on 24 seeded links per class: 5 to 120 Mbit/s, 5 to 200 ms, and buffers of 5 ms to 1 s.

**Problem.** The controller reads one-way delays. If the console's clock is 1% faster than the router's, they grow by 10 ms per second, and the base delay, which is a minimum, never follows.
NTP daemons slew by up to 8%, and some virtual machines are as far off.

**Design.** Each Control packet gives a delay for both directions. Without drift, the two minima add up to the lowest round-trip time. Queues and longer routes only raise delays, so only drift can
make the sum smaller. When it does, by 1 ms plus the noise of the steadier direction, `SenderClock` corrects the rate and starts again. The controller gets all times on the corrected clock,
so its rates are in the sender's seconds too. With equal clocks nothing is corrected, and traces stay the same. Nothing changes on the wire.

| Worst utilization | 0.4.0 | Now |
|---|---|---|
| Console 0.1 to 10% fast | 0.00 | 0.99 |
| 10% fast or slow | 0.00 | 0.90 in the first 23 s; the second worst is 0.99 |
| 0.1 to 10% fast or slow, with 1 to 20 ms of jitter | 0.00 | 0.84 |
| A group, 1% or 10% off | 0.31 | 1.00 |
| 20 to 200 ppm, with an uplink that TCP fills | 0.92 | 0.92 |

On real processes, a link of 50 Mbit/s carried 47.5 Mbit/s with a console 8% fast, 47.9 with a router 8% slow, and 46.8 with correct clocks (one run on a busy machine). 0.4.0 kept 3.

Bounding the queue by the increase of the round-trip time was not built. It would leave the probes, which compare delays 100 ms apart, with an error of up to 10 ms.

## What failed

- Judging the noise from the first samples took jitter for drift on 4 of 24 links, and then hid 60 to 200 ms of queue. It now takes 8 samples, and the highest noise since the last correction. With 16, a fast clock ended
  start-up on long paths.
- A *slow* console clock hides a growing queue: the controller holds the delay constant, and the uplink's delay seems to rise, exactly as under an upload. Taking that rise for drift, once the sum had
  confirmed 1 ms of it, lowered the worst p95 queue at 10% from 478 to 60 ms. But it missed most smaller errors, and ordinary clocks beside an upload fell to 0.71 to 0.88 of the link. It was dropped.

## The queue of a slow clock

With a slow clock, each pause undercuts the base delay, because it drains a part of the hidden queue. So the next pause is now longer by 2.5 times that decrease, until it finds the real base. On 16 links with a clock 0.1 to 10% slow,
the median p95 queue fell from 82 to 19 ms (25 ms with a factor of 1.5), at a utilization of 1.00. A pause has at most 49 ms per period, so an error of several percent still fills the buffer.

## Stalls

Stalls of 25 ms at the receiver, every 0.1 to 1 s, cost at most 1%. At the sender they idled the link, because the queue holds 3 ms. The receiver now measures them in the timestamps, and asks for a queue that covers all but 4% of the time.

| 20 links, stalled for 2 to 25% of the time | Worst and median utilization | Median p95 queue, ms |
|---|---|---|
| Before | 0.84, 0.92 | 15 |
| The longer queue alone. At 1% above the link's rate, it does not refill between stalls | 0.83, 0.92 | 14 |
| A late sender catches up by the standing queue, alone | 0.84, 0.92 | 15 |
| Both, and 10% above the link's rate below the reserve | 0.91, 0.96 | 21 |
| ... and the sender catches up by the reserve instead of the mean queue (kept) | 0.93, 0.95 | 23 |

On real processes, with a router that SIGSTOP held for a fifth of the time, a fetch of 17.3 s took 17.9, 18.5 and 18.9 s (20.2, 20.4 and 20.5 s before).

Catching up is a flag in the congestion report. As a rule of the sender it also applied after idle time, and in crowds it lowered the slowest face from 0.74 to 0.56 of the mean, with up to 12% drops.
A sender seems late until it has received a higher rate, so start-up first counted as stalls. Shared links have no reserve, and a buffer of 10 ms cannot hold one; they keep 0.83 to 0.84 in the worst case.

In one real run on fully busy cores, a console took 78% of a CoDel link from one CUBIC flow. In four further runs it took 59 to 64%, as without the reserve (54 to 63%). We did not trace that run, and the reserve may have caused it.

## Long bursts

A sender that is short of CPU time sends longer bursts than it is asked for. The sampler took the longer gaps for idle time, and overestimated the rate. It now uses the packets that it has counted since the
previous burst. With bursts of 40 or 80 ms forced on 50 faces, drops fell from 41% to 0, and the slowest face rose from 0.18 to 0.89 of the mean. The first version used the difference of the sequence
numbers, which after an outage includes the ignored gap, and delayed the recovery.

## A link that stalls for hundreds of milliseconds

Once, on a loaded machine, an emulated uplink of 6 Mbit/s stayed at under half of its rate. We then let busy loops compete with that case's processes (real processes, one run per setting). Short delays cost nothing.
When the emulator stalled for 50 to 700 ms, the delay law read each stall as a queue, and the rate fell to between a quarter and two thirds in those periods. `SenderClock` corrected nothing in any trace.
The face also took the stalls for a competitor, whose rate cap then applied in some periods. In one comparison, neither two runs of 0.4.0 nor one of this code slowed down, and one without the cap did. The loads were not equal, so a regression is neither shown nor excluded.
