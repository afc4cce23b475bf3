# On a starved host, waiting consoles install a release late

Case: `starved_host_delays_waiting_consoles`. It is open. The [release benchmark](../../channels-and-embargoes.md#the-cost-of-waiting) first showed it.

**Symptom.** Hundreds of waiting consoles share a CPU with each other, and with their routers and origins. These are single runs of `measure_release.py` with 10 kB on tmpfs, on a machine with other load.

| Consoles and cores | Last key | Last installation | The same with `968c958` |
|---|---|---|---|
| 20 on 1 | | 0.5 s | |
| 200 on 1, three runs | 1.5 and 2.3 s in two of them | 15 to 25 s | |
| 400 on 2 | 1.7 s | 23 s | 2.1 s; 45 s |
| 2,000 on 4 | | No result 200 s after the first start | No result either |

**Cause.** The origins release in time, so the delay is in the consoles. In one run they used about 0.1 s of CPU each, and the log of one showed its routers as silent during most of its 13 s.
That fits the earlier guess that starved clients take their routers for dead and reconnect, but we did not count the reconnections. A profile has no function above 2%.

**No fix was built.** Longer liveness timeouts would slow every failover, and a console normally has its own CPU.
