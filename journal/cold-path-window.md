# The request window on a cold path

## Problem

Behind six cold routers in a row, a console had one generation outstanding for its first 2.7 s. The request window
covers the upstream wait, but that was a mean over answered requests, and so zero until the first answer. Each hop
then did its own start-up in series.

## Options

Simulated at commit `d123142`. "Chain" is 50 MB over six routers with 10% burst loss on 100 Mbit/s, 40 ms links: the
range over 8 seeds, against an ideal of about 4.4 s. The other columns are one seed. "Oldest" is the wait so far of
the oldest open request.

| Wait that the window covers | Chain | Butterfly stretch | Mesh p50 stretch |
|---|---|---|---|
| Mean, at most 0.5 s (commit `cc95358`) | 7.6-8.3 s | 1.15 | 0.99 |
| 1.5 x mean, at most 1.5 s | 6.8-7.3 s | 1.23 | 0.98 |
| 1.5 x max(mean, oldest), at most 1.5 s (chosen) | 6.6-7.2 s | 1.16 | 0.95 |
| 4 x max(mean, oldest) in start-up | 6.8-7.4 s | 1.17 | 0.99 |
| 8 x max(mean, oldest) in start-up, at most 6 s | 6.4-7.2 s | 1.35 | 0.98 |

A large start-up window looked free, and is not: routers fill every generation while their own controllers are in
start-up, so the butterfly spends its first seconds at half rate.

## A related fault

A link whose MTU passed Control packets and no Data held its demand forever: the face stayed up, and its requests were
"answered", so their finish time came from the rate estimate alone. A request's delay now also counts the time since
its face last delivered a slice, beyond 100 ms. The example, mesh and butterfly stretches did not change.

## Short fetches on long paths

200 consoles fetching 30 MB over links of 0.5 to 1,000 Mbit/s had a p99 stretch of 3.5 with round trips of up to 300 ms
and 1 s, and 1.06 with round trips of up to 60 ms and 100 ms (simulated at commit `74b4c8c`, one seed). The tail is round
trips, not rates: handshake, resolution, the first Interest, start-up and the last repair do not fit the 0.5 s allowance.
Resolving inside the handshake would save one of them, at the price of a large reply to an unproven address. Not tried.

## A gigabit console on real processes

A console of 1 Gbit/s behind two cold routers had a stretch of 1.09 to 1.65 on a machine that also ran builds, and 1.02 in the simulator. We suspected the start-up or a window.
A trace of every controller showed delay spikes of 10 to 200 ms, at the same times on several links, and senders that were idle for most samples. The emulator's lag also made
those runs invalid. On two idle machines, nine runs gave 1.04 to 1.08, with the link full from 0.5 s on in the six whose rates we recorded. Nothing was changed.
