# Long bursts and shared wake-ups for a crowd

## Problem

In the main job, a core served 2.1 Gbit/s, against 6.4 under a heavy load. Routers were 30% of the CPU time of a run.
[An earlier profile](router-profile.md#why-a-release-shows-1-to-4-gbits-per-core) had blamed wake-ups alone, and had kept nothing.

A sixth of that job has 100 consoles and two ports of 850 Mbit/s. Tracepoints on one of its routers, on real processes, gave this per second:

| | Count | CPU time each, about |
|---|---|---|
| Slices | 85,000 | 0.6 µs in the roofline program, and 1 µs with cold CPU caches |
| Messages; the median had 4 slices | 12,100 | 6 µs, of which the loopback's receive side is 40% |
| Wake-ups | 2,040 | 18 µs in the context switch, and more in cache misses |
| Received packets | 4,700 | 8 µs |
| All | | 0.31 s |

At a full port, every face is on a shared link. It then asks for about 1 ms of its link per burst, and has a slack below 0.1 ms. The router was below a load of 50%, so it lengthened nothing.

## Options

Real processes, one run each, on a machine whose other cores were compiling. Repeated runs differ by up to 20%.

| Variant | Gbit/s per router core | Messages / wake-ups per second | Mean over the ordered schedule |
|---|---|---|---|
| Unchanged | 2.18, 2.35 | 12,100 / 2,040 | 1.142 |
| A fixed tick of 2 ms for every timer | 3.40 | | 1.146 |
| Bursts 10 ms apart, within the receiver's maximum | 3.63 | | 1.157 |
| A tick of 3 ms, and bursts of 10 to 14 ms | 4.31, 3.73 | 4,900 / 410 | 1.149, 1.160 |
| Long bursts, and a slack only where the burst has room to grow | 2.85 | 6,200 / 940 | 1.186 |
| A slack for all faces and for idle timers | 3.0 to 3.4 | 5,300 / 610 | 1.16 to 1.18 |
| **... but none for a face that loss limits** | 3.1 | 4,600 / 740 | 1.171 |

The fixed tick is the cheapest, but it grows the bursts of consoles of 0.4.0, which take that for a higher rate, and of faces behind a policer.
A slack per face can exempt both. Its weakness is that one exempt face wakes the whole table. Most of the remaining wake-ups were the three copies of each service message
to a waiting face, so a series of repeats now has the slack too, except in the first 2 s of a fetch.

The rule depends on the table's rate and face count instead of its CPU load. The simulator therefore runs it, and the seeded tests cover it.

| Simulated, 6 seeds of that scenario | Mean over the ordered schedule | p99 stretch |
|---|---|---|
| Without the rule | 1.157 | 1.127 |
| A burst leaves no / **half** / all of the slack's packets below the maximum | 1.159 / 1.160 / 1.159 | 1.134 / 1.129 / 1.151 |

**A wrong guess.** Faces that loss limits first had a slack in which all of them together send 8 packets, the smallest supported queue. Six seeds of `sweep_contention.py` showed only
0.5 points more drops. But behind a common policer, the slowest face got 0.04 of the mean instead of 0.78 (simulated): the policer refills between wake-ups, and the slow faces are last in each.
Even one packet cost something behind a short buffer, so they have no slack.

## Result

`write_release.py 32-cores --without-limits --time-factor 0.01`, three alternating runs on 32 idle Zen 3 cores. Faces that loss limits still had their slack.

| | Before | After |
|---|---|---|
| Gbit/s per router core | 1.83, 1.96, 2.00 | 2.83, 3.05, 3.01 |
| CPU s of the emulator and consoles | 373, 348, 336 | 347, 319, 321 |
| Mean over the ordered schedule | 1.276, 1.280, 1.262 | 1.280, 1.288, 1.298 |
| Median console's p95 queue, ms | 19.4, 18.4, 18.9 | 19.9, 20.5, 19.9 |

So the mean may be about 1% worse on fetches of 15 s.

Two later changes were not measured by themselves. Deferred input waits 4.5 instead of 3 ms, because shared wake-ups are a little more than the slack apart, and the delay probes of TCP consoles have the slack too.
The slack also cost fast consoles with a rate limit over TCP some of their rate, because their limiter kept the tokens of only 2 ms.

## What stands in the way

The profile is flat: half is the kernel, and no function has over 7%. A router at 850 Mbit/s runs for a fifth of the time, and finds its caches cold at each wake-up, so a slice
costs twice what it does on a busy worker. The emulator's wake-ups and the loopback's receive side are about 15%, which a real router does not pay.
