# Cache eviction

## Problem

Consoles read a release in order, each from its own position. Under LRU a generation is gone before the next console
arrives, so the hit ratio is only the cached fraction.

## Options

Simulated on synthetic traces: consoles at 15 to 300 Mbit/s, Zipf exponent 0.9, 32 sampled candidates per eviction. The
table has the percentage of misses with a cache of 25% of the catalog, from a prototype that was not kept.

| Policy | 6 GB, staggered | 6 GB, flash crowd | Zipf | Zipf, changing | Zipf, small files |
|---|---|---|---|---|---|
| LRU | 75.7 | 63.8 | 54.2 | 43.9 | 41.4 |
| FIFO | 75.5 | 64.4 | 58.0 | 48.8 | 46.5 |
| Random | 75.3 | 64.4 | 57.7 | 49.0 | 46.5 |
| LFU | 75.6 | 73.3 | 47.1 | 53.0 | 33.9 |
| LFU with aged counts of evicted entries | 77.2 | 65.0 | 46.1 | 46.5 | 32.5 |
| Hits per time in the cache | 75.7 | 62.7 | 51.8 | 44.2 | 38.5 |
| Reader distance up to 256 generations, then hits per time | 57.5 | 39.9 | 51.0 | 43.4 | 38.1 |
| The same up to 1,024 | 48.5 | 37.9 | 48.9 | 41.9 | 38.1 |
| **The same up to 4,096** | 48.0 | 37.9 | 47.0 | 39.9 | 38.1 |
| Up to 4,096, then LRU | 48.0 | 37.9 | 48.7 | 39.0 | 40.9 |

The first implementation used hits per time, on the guess that frequency would help. On a single release no policy that
looks at a generation's own history beats random eviction: what predicts the next request is the request for the
generations before it. LFU stays better on a static catalog of small files, by 4 to 6 points.

## Result

`eviction_benchmark` replays similar traces against the product's index. Percentage of misses:

| Workload | Cache / catalog | LRU | rankcast | Optimum |
|---|---|---|---|---|
| 6 GB, 133 consoles in 1 h | 10% | 90.1 | 68.0 | 60.1 |
| 6 GB, 133 consoles in 1 h | 25% | 75.4 | 46.7 | 39.3 |
| 6 GB, 133 consoles in 1 h | 50% | 50.0 | 25.6 | 19.5 |
| 6 GB, flash crowd | 10% | 85.6 | 71.7 | 53.4 |
| 6 GB, flash crowd | 25% | 66.0 | 41.2 | 32.1 |
| 6 GB, flash crowd | 50% | 37.9 | 18.7 | 13.8 |
| Zipf, 200 names of 10 MB to 2 GB | 10% | 58.1 | 44.2 | 34.0 |
| Zipf, 200 names of 10 MB to 2 GB | 25% | 36.8 | 31.5 | 20.9 |
| Zipf, 200 names of 10 MB to 2 GB | 50% | 22.1 | 19.9 | 12.3 |
| The same, popularity changes | 10% | 65.7 | 52.1 | 39.8 |
| The same, popularity changes | 25% | 45.2 | 39.7 | 25.7 |
| The same, popularity changes | 50% | 28.2 | 26.5 | 16.0 |
| Zipf, 2,000 names up to 26 MB | 10% | 46.1 | 42.6 | 26.8 |
| Zipf, 2,000 names up to 26 MB | 25% | 29.6 | 27.1 | 14.9 |
| Zipf, 2,000 names up to 26 MB | 50% | 15.8 | 14.4 | 6.9 |

## Disk tier

It shares the policy. A slot is verified against the signed hash tree when it is read, so the files need no checksums,
write ordering or fsync, and a modified disk cannot make the router vouch for wrong bytes. The cost is that a read
needs its hash page, which is cached like any generation. A stored digest per slot would avoid that, but detects only
accidents.

## Runs, and what a reader has passed

Two faults showed once consoles [followed the cache](request-order.md). All figures are simulated.

**Each reader protected the second behind it.** The tracker kept every request of the last second, so a generation that a reader had just passed had "a reader" one generation behind it, and the highest priority.
A request now removes the record of the previous generation.

**Sampled eviction fragments the cache,** and consoles copy the fragments. A console's runs grew far more slowly than the content, so a large tree would have fetched most ends of its runs twice
([unordered-frames.md](unordered-frames.md)). A victim now takes its aligned block with it, except the entries that rank above a quantile of the sample.

| A cache of a third of three releases, 48 consoles | Shortest mean run of a console, in generations | Most runs that a console has open |
|---|---|---|
| 200 MB: single generations | 18 | 30 |
| 200 MB: at least 64 blocks, the median | 26 | 22 |
| 1 GB: single generations | 31 | 118 |
| 1 GB: at least 64 blocks, the median | 102 | 37 |
| 1 GB: at least 32 blocks, the upper quartile | 115 | 25 |

Percentage of misses in `eviction_benchmark`, whose consoles read in order, with caches of 10, 25 and 50%. The Zipf catalogs changed by at most 0.3.

| Policy | 133 consoles in 1 h | Flash crowd |
|---|---|---|
| Before | 68.0, 46.7, 25.6 | 71.7, 41.2, 18.7 |
| Only the newest request of a reader | 65.9, 46.0, 25.4 | 59.1, 37.8, 17.9 |
| And 32 blocks, the upper quartile | 68.4, 48.3, 27.0 | 66.5, 44.6, 21.9 |
| **And 64 blocks, the upper quartile** | 66.5, 46.5, 25.9 | 63.3, 41.4, 20.0 |

Late readers of three releases fetched 4.46 contents before, 4.19 with the first change, and 4.15 with both, without headers. The crowds of [scarce-crowds.md](scarce-crowds.md) did not change beyond their noise.
