# A crowd with two links each at a full port with a very small cache

Release 0.4.0 has both faults, so they do not come from ordered service. Results are simulated, unless they are marked as real. An independent model tester found them
in about 125 random crowds with faults, each run with `--service ordered` and `equal`. No other fetch of those failed.

| Case | Setup | Cache of 4 MiB | Release 0.4.0 | Cache of 64 MiB |
|---|---|---|---|---|
| `small_corrupting_cache_starves_consoles` | 12 consoles; the router corrupts 5% of its slices; `--timeout 15` | 3 exit 3 | 5 exit 3 | None, in 4 seeds |
| `small_cache_inflates_received_bytes` | 30 consoles and 3 routers; no fault | 1.53 times the content's bytes | 1.52 | 1.07 |

In the crowd that showed the first, no console failed with one link or with `--timeout 60`.

In the crowd that showed the second, consoles counted only 3 to 5% more slices than they needed, and one router counted 63,000 `pinned_memory` drops. So the excess is
probably rejections and slices of requests that have moved. It vanished with 16 MiB.

**Cause of the second.** The router accepted one or two Interests per face, and rejected the others. The console repeated all of them every 200 ms, and each rejection is a critical frame that is sent redundantly. Its open generations
also grew to the whole content, so no two consoles read together. One console sent 6,685 Interests for 31 generations.

**Fix.** After an overload, a console keeps only as many requests open at that router as it has accepted, and one more for each that completes.

| The crowd that showed it | Mean time | Received bytes / content |
|---|---|---|
| Before | 88 s | 1.62 |
| **At least one request** | 56 s | 1.15 |
| At least two | 72 s | 1.35 |

That made the first fault worse: 6 to 9 of 12 consoles failed in each of 4 seeds.

**Cause of the first.** We had assumed that the consoles got no slices. They got many, and discarded them. A console corrects a failed generation only if a quarantined hop is usable, and a hop at its
limit of requests, or just after an overload Nack, was not usable. The console then fetched the whole generation again, which fails too when 5% of the slices are wrong.

**Fix.** Without any usable hop, a quarantined source of the attempt is enough. No console fails in 4 seeds, and the most received bytes fall from 3.7 to 4.3 contents to 1.5.
We also retried the rejected generation with the fewest missing slices first. That shortened the mean by 4%, and we did not keep it.

## Starvation without a fault

`tests.promises --profile crowd` has 18 consoles with one address and `--timeout 4`. Behind caches of 1 MiB, 3 to 9 fetches per minute exited 3. Traces showed three causes:

1. **The router did not order its consoles.** A face that waits for memory has no queued slices, so it did not count as backlogged. All consoles then competed for three generations of memory.
2. **Rate limits prolonged pins.** When the order did start, the faces that had to wait kept their answers at an equal share of the port. The goodput fell from 21 to 2.4 Mbit/s, and the attempt failed.
3. **All consoles had one turn together,** as much as one peer, and counted as stalled only after 5 s. That delay protects other addresses, and there were none.

While misses wait for memory, all faces now count as backlogged and have no rate limit. The consoles of a router's only waiting address stall after one period.

| 36 consoles with their own addresses, 1 MiB, a port of 24 Mbit/s, 8 seeds | Failed fetches | Mean, s |
|---|---|---|
| Before | 3 | 64.2 |
| Backlogged (4 seeds) | 1 | 69.8 |
| No rate limit | 2 | 62.2 |
| **Both** | 0 | 51.9 |
| Both, and no exclusion of a face that has lost its answers | 0 | 50.6 |

The exclusion stays, because it protects against greedy clients. A simulated crowd behind one address did not show the third cause, which needs a peer.

| Real processes, 60 s, seeds 5 and 6 | Exit 3 | Completed |
|---|---|---|
| Before | 5, 3 | 58, 71 |
| The first two changes | 9, 4 | 58, 79 |
| **All three** | 0, 0 | 78, 93 |

A console's wait still grows with the number of consoles per generation of memory while the router does not order them, as with `--service equal`.
The tests are the two cases, `CrowdedCacheTest.OrdersACrowdThatWaitsForMemory` and `RouterNetworkTest.ConsolesOfTheOnlyAddressStallAfterOnePeriod`.
