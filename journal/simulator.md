# Making the simulator deterministic, parallel and fast

## Problem

The full topology has 80,000 consoles, so each megabyte of patch is 71 million packets. One global event queue would
visit a different node for every packet, each time with a cold cache, and on one core.

## Design

- The link model decides a packet's outcome and arrival time when it is sent. A link has no events.
- Time advances in windows no longer than the smallest link delay. No packet sent in a window arrives in it, so each
  host runs through the whole window alone, on any thread. In `cilverne.toml` that is 10 ms, or about 100 packets.
- A host orders its arrivals by (time, link, send order), and every link and host has its own random stream. The trace
  therefore depends neither on the threads nor on the window length. Tests compare trace hashes for both.
- A client exists only during its fetch, and large runs omit payload bytes.

Optimistic execution was not tried: it needs snapshots of the product's state machines.

## Measurements

Measured on a shared 32-core AMD EPYC VM whose load varied from 20 to 100, so only figures from alternating runs are
comparable. One binary varied from 39 to 67 CPU seconds. Unless stated, the workload is the first 1.3 s of
`cilverne.toml` (25 million packets, plus setup) on 6 threads.

| Change, by itself | CPU seconds before | After | Kept |
|---|---|---|---|
| Launch clients in batches of 100 ms (one run each) | 97.7 | 49.3 | yes |
| Store packet batches by value in the arrival heap | 62.0, 66.8, 65.2 | 62.0, 66.1, 63.6 | yes: about 1%, and less code |
| Huge pages through `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` (one run each) | 49.3 | 44.9 | no: the user can set it |
| mimalloc | 61.2, 61.4, 61.2 | 57.3, 58.9, 54.1 | no |
| mimalloc with large pages | the same | 53.6, 52.7, 50.1 | no: 15%, for a dependency that would also change what `run` measures |

**The first full run took 2.9 µs per packet, against 1.3 µs at a tenth of the size.** The first guess was TLB misses,
which the huge-page row shows to be a tenth of the cost. The cause was that every scheduled action ends a window, and
3,000 arrivals per second cut the windows from 10 ms to 0.3 ms. Clients are now created early and wait for their arrival
time. The trace hash did not change.

**Coarse timers were a wrong guess.** Large runs first woke nodes only every millisecond, to save polls. With 8,000
consoles and 16 MB:

| Timer resolution | CPU seconds | p50 stretch | p99 stretch |
|---|---|---|---|
| 100 µs | 155 | 0.820 | 0.935 |
| 250 µs | 144 | 0.822 | 0.951 |
| 1 ms | 140 | 0.853 | 0.983 |

It saves 10% and raises stretch by 4%, so all runs use 100 µs. On `example.toml`, 1 µs gives a p99 stretch of 1.039 and
100 µs gives 1.043.

What remains is flat: no function has over 6% of the samples, and the network and link model together have about a
fifth. The rest is the product's code and the allocator.

The run is sensitive to other load, because each window waits for its slowest thread. At a load average of 100, 12
threads at low priority received 4.7 cores.

## The cost of packet batches

Measured on 12 virtual Zen 5 cores, with the first 2 s of `cilverne.toml` at 64 MB. Each row is compared with the one
before it, in alternating runs. The trace hash did not change.

| Change | Wall s, before | After | User CPU s, before | After |
|---|---|---|---|---|
| Prefetch a host's due batches | 14.1, 14.7, 14.4 | 13.7, 13.8, 14.3 | 107, 112, 113 | 105, 106, 110 |
| Reuse the storage of a batch in the receiving thread | 13.7, 13.8, 14.3 | 11.7, 12.4, 12.0 | 105, 106, 110 | 92, 95, 98 |
| Move the batches to their hosts on all threads | 11.8, 11.2, 10.0 | 10.6, 10.4, 9.4 | 93, 91, 81 | 90, 91, 81 |

Before the last change, one thread worked alone for 17% of the time in windows, which would have been a third on 32 cores.

## The size of the patch

With 64 MB, the full topology took 20 minutes, 7,600 CPU seconds (1.7 µs per packet) and 1.6 GiB, while its 12 threads
received 6.3 cores. An attempt with 128 MB was stopped after 5 minutes, when it had 4.7 cores and was headed for an hour.

With the changes above and on the Zen 5 machine, 128 MB took 24.3 minutes, 11,560 CPU seconds and 3.4 GiB. Its 10 threads
received 7.9 cores beside other jobs. The scenario has that size. Extrapolated from 90 CPU seconds per MB, 32 idle cores
allow about 400 MB if they are 70% utilized.
