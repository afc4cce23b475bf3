# Client packets during an outage

**Problem.** Probes and Hellos had fixed intervals, chosen to outlast loss bursts, while feedback is proportional to the
Data rate. When routers failed together, slow consoles therefore sent several times their steady packet rate. Each
alternate router added its own dense Hellos and its own budget of repeats. Hellos never backed off: each new nonce even
restarted their schedule.

**Method.** Simulated, 60 consoles with two equal paths, 1 to 8% loss, and all routers down for 3 s; one seed. Each cell is
`uplink_burst_ratio` / p99 `recovery_time_s`. The last three rows have the second congestion controller.

| Design | 1 Mbit/s | 4 Mbit/s | 13 Mbit/s |
|---|---|---|---|
| Fixed intervals | 8.34 / 0.55 | 4.02 / 0.35 | 1.56 / 0.25 |
| One budget per console, at its steady feedback rate, for every packet that follows no Data | 2.72 / 1.58 | 1.93 / 0.71 | 1.27 / 0.34 |
| ... but any reply may be sent at once | 2.57 / 2.71 | 2.14 / 1.30 | 1.39 / 0.39 |
| ... but only the Confirm may be sent at once | 2.93 / 1.51 | 2.14 / 0.61 | 1.27 / 0.34 |
| The same | 2.93 / 1.58 | 2.35 / 0.70 | 1.20 / 0.27 |
| ... and the budget also covers a new session's dense feedback | 1.41 / 1.58 | 1.49 / 0.64 | 1.15 / 0.27 |
| ... and the steady rate falls by at most a ninth per 2 s (chosen) | 1.63 / 1.18 | 1.39 / 0.64 | 1.14 / 0.27 |

- The guess that prompt replies would shorten recovery was wrong. The router sends series of pings to a new session, and
  the replies left a debt that delayed the next real probe by seconds.
- Once probes were limited, the peak moved from the outage to its end, where every session starts up at once.
- A slow console pays with recovery time. At 1 Mbit/s it sends about 8 packets per second, and a handshake that loses two
  of them cannot finish within a second. Over six kinds of outage, its ratio is 1.63 to 2.04, at 4 and 6 Mbit/s 1.12 to 1.61,
  and from 8 Mbit/s at most 1.39.
- While the rate followed every sample, a fault lowered it for the next fault: 7 of 3,000 random meshes had a gap over 1 s.
  With the slow decrease 5 have one, and 3 of those also without any limit. With fixed intervals and the first controller,
  1 of 10,000 had.
- `scenarios/router-outage.toml`, whose paths have three routers each, went from 3.68 to 1.19 on seed 1001.
- The limit starts after 2 s of Data, so small fetches keep their dense Hellos and repeats.

## TCP attempts

The TCP fallback is outside the budget, because a kernel sends its packets. In an outage, each path raced up to five connections to
each of its routers, and all handshakes ran when the routers returned. Simulated, `scenarios/router-outage.toml` with 32 consoles,
on seeds 1 to 8 unless stated. Each row includes the previous ones.

| Design | `uplink_burst_ratio` |
|---|---|
| No limit | 2.51 (seed 1) |
| One router at a time per path | 1.66 to 1.80 (5 seeds) |
| No racing while UDP is silent | 1.39 to 1.67 |
| A random connect timeout | 1.53 to 1.89 |
| A new UDP session ends the attempts, and time without a session is not unproductive time | 1.29 to 1.70 |
| Each path delays its throttling probes by a random factor of up to 2 (chosen) | 1.23 to 1.48 |

- A face that had been connecting for 3 s counted as an unproductive session as soon as its router returned, which opened TCP.
- Consoles that started together also probed together. Without any probe, the ratio is 1.23 to 1.44. The random factor moves some
  probes past the end of this scenario, but with 60 MB instead of 24 MB, six seeds still have 1.24 to 1.42.
- Two guesses gained nothing: clearing the loss evidence of an ended session, and keeping the UDP face of a router whose TCP won.
- The TCP endpoint first detected the outage a second time, from the arrival of UDP packets. `TcpFallback` now tells it when racing may start.
- The limits end after 10 s, because only a racing connection has the small segments that some paths need.

## Hello backoff

Backing off conflicts with recovery under burst loss: a burst of mean 4 needs about 10 packets to end with 99% probability,
and only the full rate sends those within a second. The backoff therefore starts after 10 s of a reconnection, which most
restarts do not reach, and after 4 s of a first connection. It stops at 300 ms, which still gives three attempts per second.
A router sent over 50 Hellos per second to a dead peer before.

Backing off only while ICMP reports a closed port would avoid the conflict. It was not built: it does nothing behind a
firewall, and `IP_RECVERR` lets one destination's error fail a send to another.
