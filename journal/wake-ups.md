# Wake-ups

All figures are measured on real processes on an AMD EPYC virtual machine, unless marked as simulated.

## Problem

A router in a release is mostly idle, and served 2 Gbit/s per core where a saturated one served 6. In a flash crowd of 80 consoles and
6 routers, `epoll_pwait2` took 22% of the profile, and each wake-up also found the CPU caches cold. The common tick of
[router-speed.md](router-speed.md#paced-faces) needed 32 faces and long bursts, and input was never deferred while Data arrived.

## Options

Each face now has a slack, and the table wakes at the last deadline within the slack of all earlier ones. Unlike a tick, that delays
nothing when no other face is near, and keeps the bursts in the order of their own times. Kernel receive timestamps let the
loop defer Data too. One run each of that flash crowd, on a busy machine; the counts cover 9 s.

| Variant | Context switches | Messages sent | Gbit/s per router core | p95 queue of the median console, ms |
|---|---|---|---|---|
| 0.1.0 | 89,000 | 118,000 | 1.96 | 25.2 |
| Before the change | 85,000 | 140,000 | 1.86 | 21.0 |
| Slack of 1/8 burst; slack and input delay up to 1 ms | 50,000 | 146,000 | 2.08 | 20.5 |
| 1/4 burst, 2 ms | 33,000 | 138,000 | 2.29 | 21.0 |
| 1/2 burst, 4 ms | 26,000 | 138,000 | 2.55 | 22.0 |
| 1/4 burst, 2 ms, and every burst lasts 14 ms | 27,000 | 121,000 | 2.46 | 22.5 |
| The same with 4 ms | 22,000 | 122,000 | 2.91 | 21.5 |
| **1/2 burst, 3 ms; a quarter of that slack unless the link is private** | 32,000 | 140,000 | 2.30, beside 2.01 for 0.1.0 | 21.0 |

The full slack on shared links failed in the simulator: a crowd lost 11% of its packets behind a policer, and 6.7% behind a shallow
buffer, against a limit of 5%. Two changes followed the last row, because a simulated drain with 7 consoles delayed one of them by 1.1 to 1.9 s,
against a limit of 1 s. Control timers lost a slack of 1 ms, and a table of under 16 faces uses none. Their cost was not measured.

## Result

The gain did not carry over to `zipf-catalog.toml` and `slow-consoles.toml`, which are [within the spread](measurement-sweeps.md#wire-version-2-beside-release-010)
of 0.1.0. The slow consoles only won back an earlier loss: 0.77 for 0.1.0, 0.70 before the change and 0.87 after it, in one run each.

## Roofline

With 250 paced faces, `sendmmsg` takes 43% of the router's time: 11 us per message of 15 slices, a third of it in the loopback's
receive side. Free user code would thus give 12.5 Gbit/s per core instead of 5.4, and about 2 for a 1 Mbit/s console, whose messages have
2 slices. Twice the present rate needs longer bursts or a transmit ring. Longer bursts after a remembered peak queue were tried and
removed: behind 10 ms buffers, they were learned as 35% of random loss (simulated).

The 2,000 paced faces stay below 0.1.0, and 250 on one worker do not. The load threads of the larger case are saturated. Their faces
then miss their link rates, for which the controller chooses short bursts; that this causes the difference is a guess.
