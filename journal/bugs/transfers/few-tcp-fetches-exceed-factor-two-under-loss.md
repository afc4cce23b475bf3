# A few TCP fetches still exceed the factor of 2

Case: `few_tcp_fetches_exceed_factor_two_under_loss`. It is open, and is what remains after [the restart of BBR's start-up](tcp-fetch-exceeds-factor-two-under-loss.md).

**Symptom.** At 100 Mbit/s, 40 ms and 10% independent loss, with UDP blocked, 4 of 390 fetches of 15 MB took more than twice their loss-free time, and the slowest 2.26 times (real processes).
The earlier case allows 1 of 30. It passed 8 of 8 runs on idle cores, and failed 1 of 5 beside other load. This case allows none of 300. In its one run, on a loaded machine, 4 exceeded the factor; the median was 1.44 and the maximum 2.23.

**Cause.** We sampled the router's sockets with `ss` every 60 ms during 210 further fetches, on a loaded machine. None exceeded the factor: the median was 1.40 times the loss-free 2.05 s, and the maximum 1.98.
These ranges are from 21 of the slower ones:

| Phase | Time | Why it varies |
|---|---|---|
| Until the router has the first connection | 0.5 to 1.0 s | The client tries UDP first, and a SYN can be lost |
| Until 10 kB are acknowledged | 0.1 to 1.0 s | Each lost packet of TLS, the session's handshake or the first requests costs a timeout of the kernel |
| Until 1 MB | 0.5 to 1.0 s | Start-up. The client's receive window limits it for 0.05 to 0.5 s, because Linux grows that with the data that is read in order |
| The rest | 1.2 to 1.9 s | BBR's estimate ends at 74 to 98 Mbit/s |

So BBR's start-up is no longer the cause. A slow fetch is unlucky in several phases.

**What stands in the way.** The first phases are the kernel's timers. `SO_RCVBUF` would remove the limit of the window only where `net.core.rmem_max` is raised; at its default, it would cap the rate instead.
Two connections that both fetch for the first second would cut the tail of the second and third phases. That is not built.
