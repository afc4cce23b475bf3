# One router against its targets

The targets are those of the [next release](next-target.md): 3,300 consoles, 40 Gbit/s and 8 cores. Figures are from `bench/router/run` on real processes and loopback, with system time, and every slice compared.

## Three runs of each target

An idle virtual machine with 32 Zen 3 cores, 3 GB of content, and the router of `4030549e` with `FaceMap` and `FaceIndex`. The port has 44 Gbit/s, of which headers and loss leave 40.8.

| Target | Measured | Verdict |
|---|---|---|
| 40 Gbit/s to 3,300 consoles, 3% over TCP, at 1.10 bytes per byte | 40.5, 40.7, 40.7 at 1.078 to 1.082 | Met |
| ... with three patches, half of them on disk | 40.2, 38.7, 40.0 at 1.077 to 1.086; 6.8, 8.0 and 6.4 per core | Missed by up to 3%, in two runs |
| ... 10 to 15 s after a crash and restart with an empty cache | 39.7, 39.7, 39.1 at 1.077 to 1.088; 35.9 in the worst second | Missed by 1 to 2% |
| 8 Gbit/s per core from memory | 10.8, 10.7, 10.5 | Met |
| Twice nginx per CPU | 7.9, 9.5, 8.3 against 4.1, 4.3, 4.1: **1.92, 2.19 and 1.99 times** | Met in one run, and [in none on the final code](#the-final-code) |
| The limit of one process with 16 cores | 117, 102, 118, at 6.6 to 7.7 per core | A lower bound: the generator was late with 8 to 16% of its packets, and 73 to 571 of 6,600 consoles saw a silent router |
| 90% of the peak at 3 times the CPU capacity, at 1.12 | With 251 Gbit/s offered: 54.1, 76.0, 72.4 at 1.080. With 106 offered, directly after each: 54.9, 65.7, 74.1 | 0.99, 1.16 and 0.98 of the lighter load. But the first run has only 71% of the best one |
| ... with 30,000 faces | 70.1, 65.1, 61.5 at 1.079, with no silent face | 92, 86 and 81% of the best rate, 76.0. Missed in two runs |
| 20,000 handshakes per second within 0.1 s at p99 | 0.083, 0.076, 0.075 s | Met |
| ... cost running transfers at most 10% | 9 to 11% over 3 s, and 18 to 24% in the worst second | [Missed](handshake-storm.md#what-stands-in-the-way) |
| A parent sends 40 Gbit/s to 20 children | 66.4, 63.2, 66.1, over lossless links | Met |
| No pause over 10 ms | None in any run above, except 9, 2 and 6 in 5 s with 30,000 faces, and 1 in each storm | [Missed](worker-pauses.md#the-tree-of-faces) in those two cases |
| A CPU quota sizes the threads, and is reported as the limit | [Not measured again](#the-quota) | |
| The profile beside the roofline | [router-profile.md](router-profile.md#an-edge-router-of-the-release) | |

A saturated router's rate per core varied from 7.0 to 9.8 Gbit/s between equal runs, so this machine cannot resolve the limit of 90%.

## The final code

`5eb9791a`, on another idle virtual machine of the same kind. Three runs, alternating with nginx.

| | Router | nginx, saturated | Ratio |
|---|---|---|---|
| `release`: Gbit/s, at 1.076 to 1.082 bytes per byte | 40.6, 40.3, 40.8 | | |
| ... per core | 10.0, 9.3, 10.7 | | |
| `compare_nginx.py`: Gbit/s per CPU. The router sends 5.0 to 5.1 | 7.2, 7.3, 8.3 | 4.3, 4.4, 4.3 | **1.70, 1.67, 1.96** |
| ... with `--port-mbps 11000`, which saturates the router too | 7.6, 7.9, 6.6 | 4.7, 4.3, 4.2 | 1.63, 1.85, 1.57 |

**Twice nginx per CPU is missed.** The six runs at the default port have a median of 1.94, and one exceeds 2. The [three earlier ones](router-profile.md#with-ordered-service-and-beside-nginx) had 1.9 to 2.8.
The three sets differ in both machine and commit, and no two commits were alternated, so we cannot tell a regression from a slower host.

We had guessed that the comparison favors nginx, because only nginx is saturated and the router pays for wake-ups. The last row refutes that.
A profile of the router on these links, at half of the load on a busy Zen 5 machine, is as flat as [that of the release](router-profile.md#an-edge-router-of-the-release): `sendmmsg` has 25%, the copy from memory 19%, and repairs about 6%.
The 9% of [resending lost segments](slice-coding.md#cost) would put the median just above 2 (extrapolated).

## Earlier single runs

Two idle virtual machines with 32 AMD EPYC cores without GFNI ran them: A had `5b8efa68` and 3 GB of content, and B had `62beab6e` and 1.5 GB. B was about 15% slower per core. **Each figure is one run unless it lists several.**

| Target | Measured | Verdict |
|---|---|---|
| 40 Gbit/s to 3,300 consoles, 3% over TCP, at 1.10 bytes per byte | Behind a port of 44 Gbit/s (A): 39.7 at 1.078, on 3.5 cores. Behind 46 (B): 42.7 at 1.076, on 4.4 cores | Met if the port has room. Headers and loss leave 40.8 of 44, and ordered service used 95 to 97% of that |
| ... with three patches, half of them on disk | A: 38.7 on 4.6 cores | As above |
| ... 10 to 15 s after a crash and restart with an empty cache | A: 39.2. B: 40.8, and 38.2 in the worst second | As above |
| ... the same with the disk tier | A: 39.3. B: 42.1, and 41.1 in the worst second | As above |
| 8 Gbit/s per core from memory | A: 11.3 and 12.5. B: 9.7 and 11.7. With the disk tier, 8.3 to 10.1 | Met. That is 750 to 970 ns per slice, beside a [roofline](router-profile.md#the-busiest-router-of-a-release) of 620 |
| Twice nginx per CPU | 1.9 to 2.8 times in [three earlier runs](router-profile.md#with-ordered-service-and-beside-nginx) | Not measured again |
| 90% of the peak at 3 times the CPU capacity, at 1.12 | A, with 251 Gbit/s offered: 78.7 at 1.080. The best rate of 8 workers there was 80.3 | Met |
| ... with 30,000 faces | A: 80.3 at 1.082, with no silent face. B: 58.6 and 68.0 at 1.079, still rising after 25 s; its peak was not measured | Met on A. On B, about 70 would be the peak (extrapolated), so one run missed it |
| 20,000 handshakes per second | See [handshake-storm.md](handshake-storm.md) | |
| A parent sends 40 Gbit/s to 20 children | A: 60.5 and 62.8 on 7 cores, over lossless links | Met |
| No pause over 10 ms | See [worker-pauses.md](worker-pauses.md) | |
| A CPU quota sizes the threads, and is reported as the limit | Quotas of 0.5 and 1.5 CPUs gave 1 and 2 workers, on a busy machine | See below |

## What these runs do not show

- **The contents are small.** The three patches have 1.5 or 3 GB, so a cold cache fills within 3 s, and the virtual disk probably served reads from its host's memory. With 60 GB, a cold router is bound by its
  [ingest of about 16 Gbit/s](cold-ingest.md#the-limits-of-each-thread) for 30 s, except for what consoles share.
- **No fetch ends.** The consoles declare 20 GB and read for 25 s, so "no fetch fails" means here that no admitted console went without data or saw a silent router.
- TCP consoles have a rate limit, but neither loss nor delay.

## The limit of one process

| Workers, on A | Gbit/s | Per core | Load generator's cores, and its late packets |
|---|---|---|---|
| 8 | 78.7 | 10.1 | 9.3; none |
| 12 | 102 | 8.9 | 12.2; none |
| 16 | 110 | 7.6 | 13.0 of 16; 9% |

At 16 workers the generator is saturated too, so 110 Gbit/s is a lower bound. The cost per byte already rises by 13% from 8 to 12 workers, at the same burst length. We suspect memory bandwidth or shared physical cores,
since router and generator together then use 24 of 32 virtual CPUs; the machine has no performance counters to confirm it.
Child routers have a lower limit, because worker 0 runs all of their sessions: 40 children got only 44 Gbit/s from 16 workers.

## One core, on A

| Load | Rate per core | Beside |
|---|---|---|
| UDP consoles of 5 to 50 Mbit/s | 9.8 Gbit/s | |
| The same over TCP and TLS | 4.1 Gbit/s | 2.4 times the cost of UDP; it was 6 times in 0.4.0 |
| Reads from the disk tier, after the first of each slot | 12.1 Gbit/s | |
| Objects of 16 KiB | 23,400 per second | nginx served 35,000 without loss, on another machine |
| The same by name | 9,400 per second | Unchanged. Dropping the router's repeats under load gained only 6%, and was not kept |

## The quota

A router at its quota reported itself busy in only 11 of 15 samples under load. The report came from the load at the longest bursts, which ordered service holds near 90%, and a dip below 80% ended it.
It now also compares the CPU time of the process with the quota. That gave 15 of 16 samples, in one run per quota.
