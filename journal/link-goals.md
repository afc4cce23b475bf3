# No collapse where TCP works

This is the state of each goal in 0.5.0. Unless a row says otherwise, it was measured at commit `787e7854`. Three small changes followed: the rule for outages during an overload,
[the declared share beside TCP](tcp-competition.md#the-router-ordered-consoles-that-tcp-limited), and [a renewal over TCP](tiny-shares.md#consoles-that-have-only-tcp).
*Flows* are the simulated endless flows of `congestion_benchmark --first-seed 7001 --seed-count 24`, whose seeds no tuning had used.

| Goal | Result | Met |
|---|---|---|
| At least 0.7 of a share beside the kernel's TCP | Real, seeds 501 to 548, one run each: all 48, with at least 0.83. Eight are uplinks. The host was busy, and the emulator late in 21 runs | Yes |
| The same in flows | 4 of 192 lone faces are below 0.7 shares, all beside BBR, and the lowest has 0.24. Of 24 crowds beside BBR, 11 are, and the lowest has 0.32. These have no BBR flow as a reference | No |
| TCP loses at most 2 shares | Real: 3 of the 13 links that have several flows and no random loss miss it. Each has 6 flows, and TCP loses 2.0, 4.8 and 5.8 shares. Seeds 401 to 448 had 6 misses with earlier code; the links differ, so this shows no gain | No |
| Up to 30% random loss: no failure, and a median stretch of at most 1.3 | Simulated with the final code, one seed each: 1.25 with 20% at the ports, and a p95 of 1.05 behind a parent with 30%. Flows at 15 to 30% keep at least 0.98 of a link alone, and 0.95 in a crowd | Yes |
| The rate returns within 2 s after such loss | Not measured again. [The earlier figure](heavy-random-loss.md) is 0.98 of the link | |
| Clock errors of up to 10% cost at most 10% | Real, one run: 48.1 and 47.7 Mbit/s at 8%, against 47.9. Flows keep at least 0.99 in both directions | Yes |
| Stalls of 25 ms cost at most 10% | Flows, stalled for 2 to 25% of the time. A receiver's stalls cost at most 1%, and a sender's at most 10% on a private link, with a median of 5% | Yes |
| ... behind a buffer of 10 ms, or in a crowd | At most 17% and 13%, with medians of 9% and 6% | No |
| Alone on a constant link: full goodput, and a p95 queue of at most 25 ms | Real: 0.98 and 0.99 of two links, at 11 and 16 ms. Flows: at least 0.99, and at most 16 ms | Yes |
| ... on paths of 150 to 400 ms | Flows: a median of 19 ms, and at most 39 ms | No |
| A background mode yields | Flows: a median of 0.09 shares beside TCP and 0.14 in a crowd. The highest is 0.60 beside BBR, and 2.1 on one link beside CUBIC | Mostly |
| Recovery from a dead UDP flow, and from dropped segmentation offload | Real, one run each: a fetch succeeds 3.9 s after the parent's restart, and 30 MB take 0.3 s | Yes |

## Crowds on kernel links

Real processes, 8 idle cores per case. The checks of equal rates apply to `--service equal`; with ordered service, those five cases fail or end early, as intended. The goal for the slowest console is 70% of a share.

| Case | Runs | Result |
|---|---|---|
| 20 consoles behind a `tbf` of 500 Mbit/s | 3 | The slowest has 78 to 80%, and all have 94% of the link |
| One TCP console among 29 | 3 | 95% |
| Four routers whose clocks are 50 ms apart | 3 | 84 to 92% |
| Two links, with four routers each | 3 | 89 to 90% |
| 30 consoles with four routers on 30 Mbit/s, 15 s after BBR downloads | 3 | 77%, **53%** and 76%. None stayed on TCP. We did not trace the miss |
| One CUBIC flow behind CoDel or PIE; ordered | 1 | It keeps 34% and 56% |
| Private policers of three other consoles; ordered | 1 | They cost 0.1% |
| A router that slows to 0.5 Mbit/s; ordered | 1 | 4.4 s, against 3.4 s with both routers as paths |
| A saturated router beside an idle one; ordered | 1 | 1.09 and 1.16 times the balanced time, for a goal of 1.2 |

A port that falls to a twentieth of its rate drops 1.8%, for a goal of 5% (simulated with the final code, one seed; 5.2% in 0.4.0).

## What stands in the way

- **Excess beside many flows.** A face cannot count BBR flows, and sees no queue behind a policer. Beside 6 flows, the 43% that one flow requires is 3 shares. [Two attempts](tcp-competition.md#a-second-attempt-on-the-excess) gained nothing.
- **Crowds beside BBR.** Most faces never see the buffer empty, and take its queue for base delay. We did not trace the four lone faces.
- **Stalls.** Only a queue can keep a link busy while its sender is stopped. A buffer of 10 ms covers two fifths of a stall of 25 ms, so a sender that stalls for a quarter of the time must lose 15%.
  A shared link keeps no reserve, because [catching up](clock-rate.md#stalls) cost the slowest face of a crowd a quarter of its rate.
- **Twice the loss-free time over TCP.** [The kernel's timers](bugs/transfers/few-tcp-fetches-exceed-factor-two-under-loss.md) decide the first second. Two simultaneous connections are untried.
- **The same in loss bursts.** [1 of 400 real small fetches](bugs/transfers/small-fetch-exceeds-factor-two-in-burst-loss.md) exceeds it, and 1 of 5,000 simulated ones, so the simulator does not show the cause.
  Confirming a fix needs about 10,000 real fetches on idle cores. That was not done, and the case is still an expected failure.
- **Fair rates.** [One seed in 400](bugs/transfers/few-seeds-miss-fair-rate.md) recovers late from a slowdown.
- **Shared UDP policers.** [A TCP face has no loss signal](bugs/transfers/shared-udp-policer-keeps-consoles-off-tcp.md), so one wrong change to TCP starves a whole group. The router would have to report its retransmissions.
