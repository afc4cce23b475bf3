# One share for a console over TCP

[tcp-transport.md](../docs/tcp-transport.md#sharing-a-link) describes the result. Figures are simulated unless marked.

## Problem

A TCP face [followed the hint until a plateau was empty](bottleneck-probes.md#faces-over-tcp). On a fast, lossy link no slice of a plateau is free of
head-of-line blocking, so TCP consoles took two shares in the contended release. Each test also held a private link at another group's rate for a whole period.

## Where delays come from

The router's `TCP_INFO` round trip costs no traffic, but measures only the way to the first proxy, and the emulator is one. It was not built.
A second, nearly idle connection works through both back ends. Its 61 packets per second would take 13% of 0.3 Mbit/s, so faces below 100 slices
per second measure their slices. Addresses, and experiments on a group's goodput, are untried.

## Designs

*Minority* counts the seeds outside 0.8 to 1.2 shares, among 30 even seeds of that suite with at most 50 consoles and 120 Mbit/s. *Fast* does so for 12 seeds with shares of
12 to 35 Mbit/s. *Private* is the mean slowdown of 30 s fetches on private links beside one or two groups, against the kernel alone, in 20 seeds.

| Design | Minority | Fast | Private |
|---|---|---|---|
| Follow the hint, with tests | 4 | 1 | 7.3% |
| Start unlimited; test at 85% of the goodput; step to the hint and repay the excess | 20 | 5 | 1.4% |
| The UDP controller, on slices that did not wait | 12 | 8 | 11.2% |
| The UDP controller, on the second connection | 5 | 2 | 4.7% |
| ... with twice the round trip, capped jitter, and no slices as first samples | 0 | 0 | 4.1% |
| ... and without the joining limit | 5 | 0 | 3.7% |
| The UDP controller only while a score shows the pulses of others | 8 | 2 | 2.9% |
| The same, starting unlimited | 23 | 10 | 0.9% |
| The UDP controller, on the minimum of the last 3 delays | 18 | 6 | 3.0% |
| The UDP controller until two plateaus are empty, and a pulse only with a hint | 5 | 0 | 3.0% |
| **... and a release in steps** | 3 | 0 | 3.3% |

- **The guess that clean delays would make cheap tests work was wrong.** Beside an unlimited TCP face, the others starve and their pulses are small. A face that fills its
  own access link sees only that queue. Every design that starts unlimited failed.
- **The best row failed on real processes.** With the machine overloaded, a private 200 Mbit/s link reached 27% instead of 73%. TCP has no kernel timestamps here, and one late
  sample in 16 ms lowers the rate. Hence the release at empty plateaus, and no pacing on a router without shared faces.
- A release straight to the kernel gave up to 6 shares for 3 s, when a shared link was empty by chance. Steps lowered the misses from 7 to 3 of 70.
- About 1% of the private slowdown is steady. The rest is the start below the hint, and false groups.

## Result

Seeds from 7001. The later column includes other changes to the UDP controller.

| | Before | After |
|---|---|---|
| `minority` over TCP, misses | 6 of 30 | 6 of 30 |
| Fast, misses | 3 of 20 | 0 of 20 |
| Private | 6.9% | 3.1% |
| `isolation`, misses | 11 of 60 | 10 of 60 |
| `mixed`, 60 seeds: p50 and p95 `fair_stretch` of TCP consoles | 1.14, 1.27 | 1.13, 1.26 |
| One region of `release-contended.toml`, 200 MB, no faults: their median | 0.42 | 1.07; on real processes 1.10 |
| All consoles of a link use TCP: the fastest one's shares, median of 8 seeds | 2.5 | 2.8 |
| Behind a shared policer: shares, median of 8 seeds | 2.9 | 3.0 |

In `mixed` seeds 1 to 120, TCP fetches above 1.25 fell from 50 to 12 of 398. The seeds from 7001 do not repeat that gain.

Measured with the kernel's TCP behind a `tbf` of 100 Mbit/s, one run each: 0.91 shares among 3 others, 0.99 among 29, and 0.97 for 6 among 24.
Six private links of 2 to 200 Mbit/s beside a group lost 1 to 9% from their fifth second, against 0 to 28% before. With more than 5% of the emulated link's packets late,
they lost up to two thirds.

## Open problems

In 70 further tuning seeds of `minority` with the default limits, 5 miss.

- In two, no other face of the console's router reports a shared link, so it is never paced. The same holds for a link with only TCP consoles, if their router has no other group.
  Pacing every face from its start gave such links 1.3 shares at the median.
- In three, some UDP consoles take 2 to 4 shares, which lowers all others.
- A TCP face has no loss signal, so a policer does not limit it. The second connection could count its own losses, but has few packets.
