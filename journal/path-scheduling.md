# Path scheduling and the end of a fetch

All figures are simulated with `bench/links/sweep_links.py`, through cold routers.

## Problem

With the congestion controller at capacity, 1 GB reached the header limit, but 100 MB at 10% loss had 91.4%. The rest
was at the two ends of the fetch. Each round of repairs at the end costs a round trip of the slowest path with all links
idle. Adding a path with 0.3-1 s of RTT made a fetch up to 1.35 times slower. Content of 1 KB took up to 14 times its
loss-free time under burst loss.

## Mechanisms

Each row removes or replaces one. "Reference" is the share of capacity for 100 MB on the reference console at 10% loss,
median and worst of 12 seeds. "Distant path" is the time with an added path of 0.3-1 s over the time with the better path
alone, p50 / max.

| Scheduler | Reference | Distant path |
|---|---|---|
| Complete | 92.7 / 91.9 | 0.913 / 1.000 |
| No duplicate requests at the end | 92.2 / 90.2 | 1.058 / 1.180 |
| Late paths still get shares of the last generations | 92.3 / 91.3 | 0.950 / 1.001 |
| No moves by Cancel | 92.4 / 90.2 | 0.915 / 1.000 |
| Whole generations per path instead of a split by rate | 92.3 / 91.9 | 0.924 / 0.998 |

Duplicates matter most, because a Cancel needs a round trip of the slow path. The split by rate gains almost nothing for a
console; it stays because coding on the butterfly needs it. Moves stay for routers with a slow upstream.

Duplicates are rank waste. The first budget, 0.2% plus any request that was 4 times slower than its duplicate, gave a mean
of 0.65% on the Zipf catalog: in a short fetch every path is in start-up and looks slow. The exception now also needs a
gain of 150 ms, and the expected waste is doubled. The mean is 0.19% and the p99 0.44%.

## Request window

- The window covered at most 500 ms of upstream wait. Across four routers with 80 ms and 10% burst loss per hop, the wait
  is longer, because each router completes a generation before it answers. Limits of 0.5, 1 and 2 s gave a stretch of
  3.16, 2.53 and 2.06 (loss-free: 1.6), and 1.138, 1.135 and 1.173 on the butterfly. The limit is 1.5 s.
- A margin of 250 slices covers Interests that are lost in a burst. I credited it with the gain on burst loss (max stretch
  1.19 to 1.06), but removing it alone changes nothing (1.035 / 1.047 / 1.087 against 1.036 / 1.050 / 1.085). Much of the
  gain came from the loss classifier, which changed at the same time.

## Small content under burst loss

A burst lasts a number of packets, not a time, so a timer that backs off prolongs it. Hellos now start 2 ms apart, and a
retransmission or second tail probe is 10 packets instead of 3. Together with the duplicates, at 10% loss in bursts of 4:

| Size | Runs of 60 above twice the loss-free time, before | After | Worst, before | After |
|---|---|---|---|---|
| 1 KB | 7 | 2 | 14.0 | 5.0 |
| 100 KB | 9 | 1 | 9.2 | 3.9 |
| 10 MB | 4 | 0 | 2.9 | 1.4 |

The worst run lost 13 Hellos and then 5 Challenges in a row. No bounded redundancy covers every such run.
[small-fetches.md](small-fetches.md) has the design that replaced this one.

## Mistakes

- A request had one duplicate, and a distant path used it on itself to double its own repairs (1.18 times slower). Whether
  a request is covered now follows from the counts, and a path does not duplicate to itself beside a much closer one.
- A path was "lagging" relative to the closest one. Beside 8 Mbit/s at 3 ms, a path of 450 Mbit/s at 120 ms got generations
  mostly through Cancels: 10.0 s instead of 7.7 s. The reference is now the path that is fastest alone.

## Open problems

- Two of 192 random pairs of links are 7-8% slower together than the better link alone. In one, a link of 0.7 Mbit/s got 1,700
  slices before its rate was known. Moving that excess early gave only 1.055 instead of 1.073, so I did not keep it.
- Of 850 later pairs, 21 were over 2% slower. In the four worst (14 to 40%), the fast link has over 60 ms of jitter or under
  1 ms of buffer, and its controller reached the capacity later or less often than in the run alone.
