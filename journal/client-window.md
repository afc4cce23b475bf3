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
