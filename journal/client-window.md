# The client's window on long, fast paths

## Problem

A client has 160 decoders (40 MiB), because its RSS must stay under 64 MiB. At 5% loss a generation is active for about
2.5 round trips: one for its Interest, and 1.5 for repairs. That capped a path of 200 ms at about 500 Mbit/s.

## Options

A decoder is allocated by the first slice, so the Interest's round trip needs no memory. The client now also starts as
many generations as it expects to complete in the next round trip: a fraction of those that completed in the last one,
less a reserve, and at most 80. A slice that finds all decoders in use is discarded, and its generation is requested again
when one is free. Memory is thus bounded whatever the routers do.

Simulated, 1 GB through a cold router over 200 ms, one seed. Cells are Mbit/s from request to completion, start-up
included, and rank waste where it exceeds 0.02%.

| Expected fraction, reserve | 1 Gbit/s, 5% loss | 2.5 Gbit/s, 5% loss | 2.5 Gbit/s, 5% in bursts of 8 | 2.5 Gbit/s, no loss |
|---|---|---|---|---|
| Commit `1af9ab3` | 504 | 530 | 559 | 1,022 |
| No overcommit, with the faster start-up and chunk copies | 559 | 571 | 723 | 1,218 |
| 0.35, none | 601 | 653 | 823 | 1,496 |
| 0.5, none | 639 | 669 (1.1%) | 885 | 1,599 |
| 0.6, 8% | 621 | 672 | 854 (0.14%) | 1,595 |
| 0.8, 8% (chosen) | 651 | 719 (0.27%) | 950 | 1,597 |

The window still limits such a path. Requesting redundant slices would save a round of repairs, but each of a
generation's seven stripes needs its own margin, which I estimate at over 5% of rank waste. Not built.

## More decoders under heavy loss

At 10% loss, 1 GB over 1 Gbit/s and 300 ms took 2.7 times its loss-free time, which breaks P4. The decoder count now grows to
rate x RTT x ln(224) / ln(1 / loss) generations, at most to 320. The slowdown is 1.5 to 1.6 (simulated, 3 seeds, with spare
slices and the new controller). Only paths beyond about 1 Gbit/s, 200 ms and 5% loss exceed 160 decoders, and with them 64 MiB.

## A window that follows the bandwidth-delay product

Both mechanisms above kept a fixed ceiling, and neither counted the time for which a cold router makes a request wait. A gigabit console
10 ms from its edge, behind a backbone of 300 ms, therefore had 160 generations for a path that needs over 400.

The window is now twice the sum over all paths of rate x ((1 + repair rounds) x minimum RTT + mean wait), at least 160 generations,
and at most the caller's limit. The overcommit is deleted: with a limit that the caller can raise, discarding slices to save a quarter of the
memory no longer pays. Simulated stretch, one seed:

| Case | Overcommit | This window |
|---|---|---|
| 2 GB, 1 Gbit/s, cold backbone of 300 ms and 2% loss | 2.03 | 1.11 |
| 4 GB, 10 Gbit/s, 40 ms, 1% loss, cold | 1.90 | 1.26 |
| The same, warm | 1.05 | 1.02 |

On real processes, a gigabit console with a slow second link peaks at 44-50 MiB, against 34-40 MiB in 0.1.0 (three alternating runs).

Not built: using the limit itself as the window, since the request windows already follow the product. A path that stalls with a share
of every generation would then take an ordinary console to the full 256 MiB.

The first test of this window reached only 530 of 1,000 Mbit/s. We suspected the limit of 512 open requests per face, but the cause was that
it fetched from an origin, which gives one client a quarter of its 256 MiB cache. In the cold 10 Gbit/s case, whose goal is 1.2, allowing 921 open
requests raised the stretch from 1.26 to 2.23. The router's PIT admitted only 512 waiting Interests per face, and probably rejected the rest. That path has
about 710 generations in flight. With both limits at 1,024, its stretch is 1.06 (simulated, one seed).

## The first round trips of a tree

A tree needs its footer, its index and its layout before it knows its frames. On a long, lossy path those fetches take several round trips, in
which the path is nearly idle. A first installation needs the start of the content in any case, and now requests it behind the footer.

| Generations requested early | Time against a plain file on 12 `long-rtt` links, simulated: median / p90 / maximum |
|---|---|
| None | 1.015 / 1.051 / 1.057 |
| **4** | 0.999 / 1.011 / 1.046 |
| 16 | 1.001 / 1.013 / 1.046 |

The maximum is a link of 0.6 Mbit/s and 800 ms, on which the plain file alone varies by 8% with the seed of the loss. Over 8 seeds its tree takes 1.027 times as long.
An update requests nothing early, because it may need less than one generation.
