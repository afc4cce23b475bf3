# TCP where UDP is blocked

## Problem

A console whose network drops UDP never got the patch, so the p99 stretch of any real launch was infinite. The same held
for a path that silently drops packets of 1,220 bytes. The fallback has to pass middleboxes that expect TLS on port 443, keep
the protocol logic free of I/O, and be no slower than aria2c with BBR on the reference console.

## The boundary between nodes and drivers

| Option | Consequence |
|---|---|
| Byte streams, with new `Node` callbacks | Thirteen `Node` classes would forward three more calls. Byte budgets, the testbed's meters and payload omission would each need a second implementation, because a byte stream has no packet to count or to pad |
| UDP packets tunnelled unchanged | Two congestion controllers and two loss repairs in series, and 23 bytes of header per slice |
| **Datagrams over a connection, with their own format** | They use `handle_datagram` and `DatagramSink` as before. `ConnectionDriver` adds four calls, which only `FaceTable` uses. 9 bytes of header per slice |

Only the third was built. With TLS and TCP headers, a slice takes 1,224 IP bytes, against 1,220 over UDP.

OpenSSL writes into a buffer, not into the socket. Its socket BIO raises SIGPIPE, which a library must not, and makes one system
call per record. The client does not verify the certificate: referred routers have no names, and the manifest already protects
the content from the router itself.

## Bounds on the router

A fixed quota per address cannot both serve 5,000 consoles behind one NAT and keep four addresses from filling the table. A full
listener therefore evicts from the heaviest prefix. Handshakes have their own, smaller table, because OpenSSL accepts a
ClientHello of 128 KiB. `TCP_NOTSENT_LOWAT` keeps demand, not payload, in the queue: a client that does not read costs
about 100 KiB, and an urgent Interest or a Cancel waits behind no more than that.

## The request window

The consumer sizes its window from a rate and an RTT, which over TCP only the router's kernel knows. The client measures
arrivals instead. Two properties of TCP matter:

- A loss pauses the arrivals for one or more RTTs while the link stays busy. The window covers the longest recent pause.
- A ping waits behind the window's own slices in any proxy with a large buffer. A window of 1.5 RTT would then grow without
  limit, so the reported RTT is capped at twice the minimum plus 50 ms.

## Paths that drop large packets

TCP does not cure these by itself: its segments are larger than our datagrams, and `tcp_mtu_probing` is a system-wide setting
that is off by default. A client can lower the router's segment size with `TCP_MAXSEG`, at 9% of headers instead of 3.5%. The
router pads its Hello beyond one segment, and the client races small-segment connections behind normal ones, so no state or
timeout is needed to find out which kind works.

## Choosing between UDP and TCP

Blocked UDP is a failover like any other. A router that answers over UDP and loses nothing is waiting for its upstream, so its
clients do not add TLS handshakes to its load. Throttling is harder:

- Goodput alone cannot decide. On a shared link, BBR takes more than our delay-based controller, and under `--egress-limit` a second
  face gets a second share. Every console would move to TCP. A probe therefore needs evidence that the bottleneck is not a shared queue:
  loss without a queue, or a goodput equal to the packet-pair rate. It must also gain more than a factor of 2.
- A shaper for UDP cannot be told from a slow link, so healthy links get probes too, and their cost matters.

Simulated with `bench/links/sweep_links.py classes`, 20 seeds, on links that do not throttle UDP. Each cell is the median stretch,
and the 90th percentile of the p95 queueing delay.

| Option | loss-free | policer | long-rtt |
|---|---|---|---|
| No probe | 1.036, 37 ms | 1.034, 3 ms | 1.082, 41 ms |
| The selector's ordinary trial after 10 s: 62% of the rate, or 375% at a policer | 1.044, 107 ms | 1.059, 3 ms | 1.110, 138 ms |
| A ramp from 12%, ended when UDP is displaced | 1.038, 51 ms | 1.037, 3 ms | 1.115, 111 ms |
| **The ramp, later on fast links and with long windows** | 1.037, 41 ms | 1.036, 3 ms | 1.093, 62 ms |

The price of the last row is a late fallback. With real processes and UDP shaped to 1, 5 and 20 Mbit/s, it came after 25, 12 and 61 s.

The return first used the selector's stepwise removal. It never finished: the UDP face had learned the policer's rate, and did
not grow within three windows. Each attempt also cut the goodput, to 14.6 to 16.7 of 20 Mbit/s on average. The second design stayed with TCP
for a fixed time, then started a new UDP face, and closed TCP as soon as that delivered. Each test cost a whole fallback, so the time had to double
from 20 s to 11 minutes.

### Earlier probes

The delay had been the wrong variable. A probe costs the same whenever it runs, so the question is whether the fetch is long enough to pay for
one. The first probe now counts the evidence that the rest of the fetch would add. The same sweep, with 12 seeds:

| Option | loss-free | policer | long-rtt |
|---|---|---|---|
| Late probe | 1.037, 39 ms | 1.036, 11 ms | 1.090, 120 ms |
| Early, with at least 50 packets per second | 1.037, 60 ms | 1.039, 11 ms | 1.099, 327 ms |
| **Early, with at least 10 slices per window** | 1.037, 41 ms | 1.036, 11 ms | 1.099, 86 ms |

- Without any minimum, a probe after a fall from 20 to 1 Mbit/s had under 3 slices per window, and was undone by noise: 13 s instead of 5 s.
- The simulated shaper passed, but with the kernel's `htb` neither the old nor the new client ever probed. That shaper releases each offload
  batch whole, so bursts show the rate of the link behind it, as on a shared link. Such a path now probes too, and compares round trips: on a
  shared link, TCP waits in UDP's queue. The comparison errs towards UDP: with 2% loss, such a shaper at 7 of 20 Mbit/s has too short a queue, and is missed (simulated).
- With `htb` at 1 and 5 Mbit/s, 200 MB had not arrived after 100 s, and now takes 22 to 26 s (real processes, 3 runs each). At 20 Mbit/s the fetch
  takes 85 s over UDP, which is near the threshold: of two runs, one fell back and took 20 s.
- The UDP probe keeps TCP, and frees only twice the throttled rate. Behind shapers of 1, 3 and 7 of 20 Mbit/s, the path keeps 19.9, 19.7 and
  19.5 Mbit/s, and returned 5, 16 and 2 s after the shaper was removed (simulated, one run each).

## Long loss bursts

In the `udp-blocked` scenario of seed 600088, with 5 to 10% burst loss, a client of a healthy router made no progress for 12 s.
Traces showed two causes:

- A Gilbert burst lasts for a number of packets. Once the kernel backs off, only handshakes cross the link. With two connections per
  1.75 s, about three packets per second reached the downlink, so a burst of 30 more packets outlasted the fetch's timeout.
- A Pong waits for the retransmission of every earlier segment. Such samples raised the reply timeout to seconds, and a
  connection that delivered nothing for 6 s was not declared silent.

Simulated with `simulate --seed N --payload omitted` on that scenario, with 10 fetches per run:

| Option | Runs with a failed fetch |
|---|---|
| Neither change | 16 of 1,000 |
| The reply timeout has the cap of the reported RTT | 12 of 1,000 |
| Also four connections per second, without end | 0 of 543 |
| **The same for 10 s, or until a connection is refused or closed** | 0 of 1,000, and 0 of 1,000 other seeds |

The mean completion time stayed at 13.8 s. The limits of the last row protect a router that restarts or is full. A full accept queue
looks like loss, so such a router gets up to 3.5 times as many connections for 10 s. That cost was not measured. The model does not
repeat a SYN-ACK, as a kernel does, so it probably overstates all these failure rates.

Seed 5101155 later showed that a closed connection proves nothing about the next one. A flapping router reset three connections, which ended the
racing for good, and then a burst took at least 48 replies in a row. Racing again 1.75 s after the last reset did not cure the seed. The backoff now
follows only a Refusal, which costs the router a TLS handshake, and lasts 1.75 s. A closed port thus gets up to 40 connections in the first 10 s.
A burst that outlasts all of them still ends a fetch whose timeout is that short.

## Two seeds of the checker

- **3002528.** Nine modelled BBR flows shared 10 Mbit/s, and one got about 15 slices per second. Its router had corrupted slices for 3 s. No slice
  of that router then counted as progress until a generation verified, which took longer than the timeout. Now its current attempt and its longest
  failed attempt count. Deducting only the proven length of the fault was tried first, but retry delays made that estimate lag by 1.5 s.
- **3009763.** The client was right. A queue at rate 0 held its manifest, and delivered it over a link that had been down for 2.2 s. Both back ends
  now drop such packets.

## A rate estimate that collapsed

A face with a low estimate gets no requests, and so cannot correct it. Three `udp-blocked` seeds of the checker had these causes:

| Cause | Change |
|---|---|
| The first estimate came from the handshake, which a loss had made 37 times too long (9402919) | Until the first slice, each Pong corrects it |
| The router's waits for its upstream counted as transfer time | Data marks a slice that follows an empty queue, and its timestamp gives the end of the idle time |
| One outage outweighed all earlier arrivals | A pause counts for no more than the meter's history |
| A new face stayed near 50 slices per second, probably at the hint of another group (9407703) | [The new controller](tcp-sharing.md) |
| A loss burst took 32 packets of the uplink, and probes were 100 ms apart (9510247) | They are 15 ms apart, as over UDP. A kernel's congestion window limits that gain, which was only simulated |

Before, 9510247, 9402919 and 9407703 failed in 32, 7 and 12 of 32 timings. Now they fail in 0 of 32, 0 of 96 and 0 of 96. At an intermediate commit, one
timing of 9402919 took 8.0 s for a limit of 7.5 s, and was not traced.

## Wrong guesses

- **The TCP port of `--listen` is free.** Our own testbed gave `--admin` the same number, and 23 end-to-end tests failed. Released
  configurations can do the same, so a router looks at the first byte, and passes connections without TLS to the admin endpoint.
- **A handshake costs 0.3 ms.** 5,000 Python clients cost the router 4 to 5 ms each, because the client chooses the curve. With only
  X25519 and P-256 allowed, it was 1.3 ms under a profiler. The accept rate fell from 1,000 to 500 per second and worker.
- **The first benchmark was slow because of fsync.** 100 MB took 9.2 s without loss (87 Mbit/s, against 102 for aria2c), and just
  as long on tmpfs. A trace showed both links full for 7.1 s. The fetch then waited 2 s for its UDP faces to connect and confirm
  the name. A face without a session is no longer waited for if the other transport reaches the same router.

## The testbed's model

A stream at the link's rate and delay would bypass shared queues, loss, MTU faults and NAT rebinding. The model instead sends
segments through the same links, with time-based retransmission and a BBR-like rate, in about 400 lines. A marker byte tells
segments from datagrams, so queues, hops and shard tunnels needed no change. The emulator joins each modelled connection to a real
TLS connection at both ends. `bench/peers` measures the kernel's TCP.

## The rules of 0.5.0 in detail

The manual omits these constants, which only the code needs.

The TCP endpoint of each router is one more endpoint in a path's [router selection](../docs/fetching.md), ranked below UDP. Each path
decides by itself, so one fetch can use both transports. `fetch --json` shows the last `transport` of each path.

| UDP | The path changes to TCP | It returns |
|---|---|---|
| Is blocked, or loses all Data packets | After 0.4 s without progress | It tries UDP about every 4 s, and leaves TCP when UDP delivers |
| Has a session, but loses larger Control packets | After 3 s | The same |
| Is policed or shaped | After a TCP probe, which starts about 2 s after the start or after a fall below 45% | It tries UDP about every 5 s, and leaves TCP when UDP replaces it |

If UDP has delivered and then its routers go silent, an outage is more likely than a new filter. For 10 s, the path then opens one
connection at a time, for 1 to 3 s each. A new UDP session ends the attempt.

Handshakes have a budget, so that they cannot fill the port of a slow crowd. A client starts with 4 connections that a router accepts, and earns one per 40 slices over UDP or 10 over TCP, up to 16. While it has none:

- A connection follows an accepted one only after 1 s, or after 7 s beside a UDP session.
- A stalled TCP session sends one Ping per second, and is silent after about 4 s.
- A path stays with UDP that has delivered within 20 s, and skips the first renewal of its sessions if it has had one over UDP.

A **TCP probe** is a [probe](../docs/fetching.md#choosing-routers) of the TCP endpoint of the router in use. TCP replaces UDP if the total reaches 2.2 times the
earlier goodput while UDP keeps 70% of it. A path whose UDP queues far below the link's rate gives up as soon as TCP waits in the same queue, because its
link is shared. On a lossy link, that can miss a mild shaper that passes whole bursts. The probe is repeated once per minute, and a promising one also once after 2 s.
A path whose face is in a [group](../docs/congestion-control.md#groups) does not probe. Without a policer or a sharp
slowdown, a fetch does not probe if it would end within 15 s anyway, or within up to 60 s on a link below 4 Mbit/s.

The return is an ordinary probe and handover. A probe whose bursts still show the shaper ends without a handover. If UDP meets neither a policer nor a
longer queue than TCP, the path returns even at a lower goodput, because that is its share of the link. UDP behind a policer of its own must reach TCP's goodput.
Each further fallback of the same path doubles the time
until the first attempt, from 4 s up to 17 minutes.

Over TCP, the router's kernel repairs losses and controls congestion. A lost segment delays all later slices of its path, so
small fetches take longer than over UDP. [performance.md](../docs/performance.md#without-udp) has the figures.

Random loss can end the start-up of the kernel's BBR far below the rate of the link. The router repeats that start-up up to three times per
connection, if over 2% of the segments were retransmitted and no queue has formed.

### Sharing a link

The kernel's BBR fills the queue, and would take several shares from consoles that keep it short. While its link is full, a TCP face
therefore runs the [controller of the UDP faces](../docs/congestion-control.md), and the router paces its slices before they enter the kernel.

That controller needs delays, but on a fast, lossy link almost every slice waits for the retransmission of an earlier one. A face above about
1 Mbit/s thus opens a second connection, on which the router sends only timestamps. They take about 40 kbit/s. A slower face measures its slices.

| Condition | The rate is set by |
|---|---|
| No face of the router's worker has reported a shared link | The kernel. There is no second connection |
| Two plateaus in a row have no queue | The kernel, within a limit that rises quickly, until a plateau has a queue. That lasts at least 2 s, and up to 30 s if it recurs |
| Slices arrive for 1 s without a delay sample | The kernel |
| Otherwise | The controller, within the kernel's limit |

A TCP face sees no losses, so behind a policer or a very short buffer only the kernel limits it.

### Connections

- A minimal client sends a Ping each second. `rankcast` also sends one every 50 ms while slices arrive. It moves its demand
  after about 0.7 s of silence, and reconnects 2 s later.
- `rankcast` races connections, because a kernel repeats a lost SYN only after 1 s. It opens one every 0.25 s, and keeps at most 16
  per router and path. After 10 s of that, and for 1.75 s after a Refusal, it opens two every 1.75 s. The third connection, and one every
  1.75 s after it, announces a maximum segment size of 536 bytes. On a path that drops large segments, only these receive the
  padding and the Hello.
- A loss burst lasts for a number of packets, and kernels back off. If no router of a path responds and UDP has not worked, a client on Linux therefore sends
  40 *SYN probes* per second, from 1 s after the stall and for 10 s. A probe is a connection that is closed at once, so only the router's kernel answers it.
  The probes share 24 source ports. They count against a byte budget, and stop when less than 880 kB of it remain.
