# A crowd with two links each at a full port with a very small cache

Both faults are open, and release 0.4.0 has them too, so they do not come from ordered service. All results are simulated. An independent model tester found them
in about 125 random crowds with faults, each run with `--service ordered` and `equal`. No other fetch of those failed.

| Case | Setup | Cache of 4 MiB | Release 0.4.0 | Cache of 64 MiB |
|---|---|---|---|---|
| `small_corrupting_cache_starves_consoles` | 12 consoles; the router corrupts 5% of its slices; `--timeout 15` | 3 exit 3 | 5 exit 3 | None, in 4 seeds |
| `small_cache_inflates_received_bytes` | 30 consoles and 3 routers; no fault | 1.53 times the content's bytes | 1.52 | 1.07 |

In the crowd that showed the first, no console failed with one link or with `--timeout 60`.

In the crowd that showed the second, consoles counted only 3 to 5% more slices than they needed, and one router counted 63,000 `pinned_memory` drops. So the excess is
probably rejections and slices of requests that have moved. It vanished with 16 MiB. We traced neither cause.
