# A saturated worker

Figures are from real processes and `bench/router/run`. *Wire* is IP bytes sent per content byte, of which 1.08 is headers and random loss. *p1* is the first
percentile of goodput / fair rate. Those of one worker are single runs on a machine whose other cores were compiling, so rates per core vary by about 15%.
*Old* consoles are those of 0.4.0.

## Problem

The busiest router of a release has 3,300 consoles behind a full port. With 8 workers, 0.4.0 saturated all of them, sent 1.31 to 1.44 bytes per byte, and gave
the slowest consoles a tenth of their share. Its total goodput of 39.6 Gbit/s hid that. With other limits downstream, wire reached 1.8.

A late `Pacer` sent longer bursts than the receiver had asked for. The receiver took the longer gap for idleness of the sender, overestimated its rate by the ratio of
the two bursts, and asked for more. Receivers now measure the burst that was sent. That leaves three questions: when to lengthen bursts, how far, and what to do for old consoles.

## When: by the time in which a face waits

| Signal | Outcome |
|---|---|
| Each face's own lateness, as in 0.4.0 | It acts only at 100% CPU, when the probes already leave late |
| The thread's CPU time | It needs a clock from the driver, and shows 50% for a thread that a quota stops half of the time |
| **The fraction of the time in which a face is due** | The table knows it. It is 0 in the simulator, so no simulated trace changes |

`BurstScaler` multiplies the least interval between bursts by e^(load - target) every 131 ms. One worker, with an eighth of the `release` case:

| Interval | Slices per message | Gbit/s per core | p95 queue, ms |
|---|---|---|---|
| The receiver's own | 9.5 | 5.1 | 10 |
| Fixed at 20 / 40 / 80 ms | 26 / 46 / 46 | 6.4 / 6.7 / 7.3 | 11 / 15 / 14 |
| Target 0.6, after the [TCP change](router-profile.md#tcp) | 25 | 8.9 | 12 |
| Target 0.4 | 47 | 10.6 | 15 |
| **Target 0.5** | 45 | 11.4 | 15 |
| **... with the final limit below** | 34 | 9.8 | 13 |

## How far: the receiver says

Only the receiver knows its slowest link and its loss, so it states a maximum burst in its feedback.

| Maximum | Wire behind access buffers of 5 ms | Gbit/s per core there |
|---|---|---|
| No longer bursts | 1.08 | 5.8 |
| 14 ms of the slowest link | 1.14 | 6.3 |
| **5 ms, or the measured queue up to 14 ms** | 1.09 | 9.3 |

At first every feedback had the field. Its 5 bytes changed every simulated trace, and cost idle routers' consoles uplink for nothing, so a flag of the busy sender now asks for it.

Slow consoles pay with delay. With 1,800 on shared links of 120 Mbit/s and the limit of 14 ms, a core served 3.4 instead of 2.2 Gbit/s, at a p95 queue of 26 instead of 14 ms.

## Old consoles

| Rule for a console without the field | `release`: Gbit/s, wire | 1,200 consoles, port of 7 Gbit/s: Gbit/s, wire, p1 | No port: Gbit/s |
|---|---|---|---|
| 0.4.0 | 5.0, 1.08 | 6.1, 1.75, 0.08 | 13 |
| Long bursts while it reports neither queue nor loss | 4.9, 1.37 | | |
| Never more than it asks for | 3.7, 1.08 | About 3.2, 1.08, 0.5 | 3.0 |
| Up to 1.5 times that | | About 3.8, 1.08, 0.5 | |
| **`LateBurstLimit`: additive increase, multiplicative decrease** | 5.0, 1.08 | 6.0, 1.08, 0.31 | 12 to 17 |

The two rows with "about" had a port of 9 Gbit/s. Obeying the console is a trap: a saturated sender builds no queue, so the console keeps bursts of 4, which keep the sender saturated.
Switching between 4 and 48 packets inflates the rate tenfold within a round trip. But saturated faces take turns, so the burst size is a congestion window, and the
usual rule for a window works.

Considered and not built:

- **Backdated timestamps** at the start of a burst would hide the gap from the old sampler, but corrupt either its link rate or its jitter.
- **Timestamps of the due time** would make the CPU an honest queue for congestion control. But consoles would then lower their rates, and with them their bursts.

## Eight workers without ordered service

Three runs on an idle machine, before the [long bursts of a crowd](crowd-bursts.md). [router-targets.md](router-targets.md) has later runs with ordered service.

| Case | Gbit/s | Per core | Wire | p1 | The same for 0.4.0 |
|---|---|---|---|---|---|
| `release-equal` | 40.7 | 6.4 (5.8-7.1), in 9 later runs | 1.08 | 0.67-0.88 | 39.6, 5.0, 1.31-1.44, 0.10 |
| ... from an empty cache, after 8 s | 40.7 | 7.0 (6.9-7.2) | 1.08 | 0.87-0.89 | 39.7, 5.0, 1.23-1.44, 0.06-0.14 |
| ... with memory for half of the content | 40.0 | 5.4 (5.3-5.6) | 1.08-1.09 | 0.29-0.40 | |
| ... without a port | 70 (70-72) | 8.7 | 1.08 | 0.31-0.35 | 68 (66-73), 8.5, 1.08, 0.42-0.44 |
| ... with 30,000 consoles | 59 (56-64) | 7.3 | 1.08 | 0.02-0.08 | 62 (61-63), 7.8, 1.08, 0.25-0.32 |
| `shared-overload` with 30,000 | 34 of 36 | 4.3 | 1.14 | 0.27-0.41 | |
| `children` | 64 (63-75) | 8.7 | 1.05 | 0.57-0.73 | 14 (14-15), on one thread |

The `release` case went from 5.0 to 7.0 Gbit/s per core, wire from 1.41 to 1.08, and p1 from 0.10 to 0.86.

**What got worse.** Without a port, p1 fell from 0.43 to 0.33, and with 30,000 consoles from 0.32 to 0.02, with silent faces. A round then lasts over 200 ms. We think that a console
that suspects loss allows only pairs, and measures too little ever to change its mind. `kMinTurnRatePps` now lets a turn carry 100 packets per second of waiting.
That gave only 0.07 to 0.08, and 0.09 to 0.11 without TCP consoles, in 3 runs each on a busier host and with the fault below. Faces still go silent, so the guess is at best incomplete.
One worker with 3,750 consoles does not show the problem, with or without the rule (p1 0.5).

**A lost burst looked like a defective network card.** `SegmentationValidator` was added after the table above was measured. It ends segmentation offload after 16 consecutive
losses, and a full port drops a burst of 32 whole. Single datagrams then saturated the workers: 34.7 Gbit/s from 8 full cores, at a wire of 1.16. A busy sender now needs 256 losses.
On one worker, that restored 9.4 Gbit/s per core from 4.9, and wire 1.08 from 1.19 (one run each). Eight workers were not measured again.

## The CPU as a port

With consoles that declare their demand, a saturated worker should order them. But its rate varies by a fifth, and ordering needed a goodput that is steady within 3%.
One worker, one run each on a busy machine, whose speed varies between runs; the CPU use is the better figure. Equal shares gave 15.6 Gbit/s with 412 consoles, at a p1 of 0.58.

| Rule | 412 consoles: Gbit/s, CPU, waiting | 3,750 consoles |
|---|---|---|
| Only the goodput counts, first admission rule | 17.4, 100%, 176 | 12.7, 100%, none |
| ... second admission rule | 13.7, 78%, 332 | 13.0, 84%, 3,709 |
| Above a load of 85%, the port is full and the capacity follows the goodput | 11.7, 62%, 356 | 8.9, 64%, 3,721 |
| **... and the admitted rate rises while the load is below 95%** | 15.3, 93%, 335 | 16.2, 97%, 3,703 |
| The same with the final admission rule | 12.7, 94%, 362 | 15.7, 91%, 3,708 |

The third row is a ratchet. Each dip lowered the capacity, and served consoles get only 0.88 of their declared rates, so the goodput never showed that there was room again.
With the last rule, 3,750 consoles keep the rate of 412, no face goes silent, and wire is 1.07. They need 10 s to reach it. Eight workers with 30,000 consoles were not measured again.

**Pauses.** One worker updates the schedule for all. With 30,000 consoles, that took 48 to 57 ms per round and up to 84 ms, 60% of it in walks of a `std::map`. A sorted array takes 23 to 25 ms and up to 30,
and under 2 ms with 3,300 (the scheduler alone, on a busy machine). The update has [since got its own thread](worker-pauses.md).

**A real quota.** With 1.5 CPUs, `--threads auto` started two workers. With 0.5, one worker served 9.5 Gbit/s in order and used all of the quota. It reported itself busy in 2 of 3 samples.

## What stands in the way

- Equal turns are not max-min fair: a console whose link allows 12 packets gets a quarter of the others' rate. Deficit round robin would repair that.
- Old consoles without a port reach a p1 of only 0.2 (0.4.0: 0.6), because their own long bursts make them report a queue.
- 30,000 consoles of 1.2 Mbit/s saturate 8 workers at a wire of 1.14, above the goal of 1.12. Only serving fewer at a time can help there.
