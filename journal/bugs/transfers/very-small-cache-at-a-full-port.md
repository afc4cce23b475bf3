# A crowd with two links each at a full port with a very small cache

The first fault is open. Release 0.4.0 has both, so they do not come from ordered service. All results are simulated. An independent model tester found them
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

The first fault did not improve: 4 consoles failed in each of two seeds, against 0 and 3 before. We did not trace it.
