# Small fetches under burst loss

All figures are simulated.

## Problem

A fetch of 1 KB to 1 MB lasts 3.5 to 10 round trips, so a few timeouts double it. With 10% loss in bursts of 4 or 8 on
two or three hops, 3% and 8% of such fetches broke P4, and the worst took 29 times its loss-free time. The traces
showed five causes:

1. Hellos or Challenges were lost 13 to 80 times in a row, while the Hello interval backed off.
2. One burst covered all three copies of a directory message or an Interest.
3. The single Control packet that reveals tail loss was lost in the same burst as the tail.
4. Each redundant copy of a chunk restarted its timer, so a lost reply waited for a second timeout.
5. While Data flowed, a chunk had three copies per timeout. In seed 16175 of `check`, three bursts hit one loss report and
   blocked the stream for 350 ms. A router with 4 MiB of cache saw no settled answer, and shed its only client.

## Design

A burst lasts a number of packets, so small packets are the cheapest way to end it. `RepeatPolicy` sends series of 8
Control packets, and of 24 after the session's first loss. [protocol.md](../docs/protocol.md#timers) has the rules.

Each row changes one mechanism of a prototype. Cells count the runs above 2 among 8,000: four sizes, two and three
hops, 1,000 seeds. Differences under about 15 are noise.

| Variant | Independent | Bursts of 4 | Bursts of 8 |
|---|---|---|---|
| Commit `1af9ab3`, scaled from 4,000 runs | 24 | 274 | 676 |
| Prototype | 8 | 14 | 77 |
| Hellos back off from the start | 9 | 72 | 325 |
| Dense Hellos for 33 ms / 70 ms instead of 45 ms | 8 / 8 | 14 / 14 | 104 / 52 |
| Series of 3 / 16 before the first loss | 7 / 5 | 17 / 12 | 113 / 71 |
| Series of 16 / 32 after it | 12 / 9 | 13 / 15 | 85 / 80 |
| Copies restart the timer | 9 | 15 | 95 |
| A budget of 256 packets | 8 | 12 | 70 |
| No series for loss reports in the last two round trips (adopted: less code) | 7 | 17 | 85 |

A retransmitted chunk travels in every packet, which alone took seed 16175 from 2.31 to 1.35. Over 600 seeds of the same
topology, the worst ratio was 2.56 before, 2.52 with that change alone, and 1.88 with all changes. Further copies of
recent chunks, 2 bytes per Data packet, do nothing for small fetches. They lower the worst stretch of 150 seeds from
1.086 to 1.059 under burst loss, and from 1.193 to 1.138 behind a policer.

On 2,000 new seeds, the final code exceeded 2 in 24, 29 and 137 of 16,000 runs, and commit `1af9ab3` in 59, 649 and 1,385.

## Costs

- Dense Hellos are up to 1.3 kB more, before anything is known about the link. They queue on an uplink under 0.35 Mbit/s,
  and with the repeats delay a loss-free fetch by 0.13 s at 100 kbit/s and by 1.2 s at 20 kbit/s. I found no schedule that outlasts
  30 losses within 50 ms and is free on such a link.
- A client sends 2 to 8 kB more per face, and about 0.1% of the content more on a lossy link.

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| Series at a fixed fraction of the RTT | On an uplink of 120 kbit/s with 8 ms, repeats and the replies to them built a queue of 800 ms, which caused more timeouts | The spacing of Challenges measures the uplink, and repeats slow down with it and with an inflated RTT |
| Refill a client's budget by Data, and give reconnections one | `uplink_burst_ratio` 1.34 in `restart-storm.toml` | The budget lasts 2 s, and only on the first connection: 1.06 |
| Duplicate up to 12 slices instead of 1 at the end | 153 instead of 200 runs above 2 among 36,000, for up to 12 wasted slices per fetch | Not kept |

## Open problems

- A burst that outlasts the 33 dense Hellos meets the backoff. The worst of 1,000 seeds lost 82 Challenges and took 3 s.
- Each round of repairs fails again with a probability of 15 to 30%. Four rounds on the hops together exceed the limit for 10 KB.

The independent promise check found that the uplink estimate had no bound. Four handshake packets that left a queue 200 ms
apart delayed every later reply, and a healthy peer was declared silent in 4 of 4 runs. Replies now wait at most 50 ms.

## The rules of 0.5.0 in detail

The manual omits most of these constants, which only the code needs.

### Timers

A minimal client needs only to repeat its Hello, feedback, acknowledgements and chunks, to answer path challenges, and to
send a packet before the expiry. The other rules make recovery fast.

| Event | Rule |
|---|---|
| Acknowledgement | Within 2 ms, or within 40 ms while Data flows |
| Retransmission | After about one RTT without an acknowledgement. While no Data flows, it starts a [series](#repeats). A client that ignores 32 of them, although it responds, gets two per second, and its own chunks are dropped until it acknowledges one |
| Feedback | About once per 24 Data packets, at least every 250 ms, and at once after a large change of the pacing rate. After 10,000 packets, the interval doubles up to 12 ms, and again for a busy sender. Interests for such a sender wait for the next feedback |
| Tail loss | A sender that runs out of queued slices or of credit starts a series. It then pings once per RTT until all packets are reported |
| Ping | After 100 ms without a response, if the sender has requests. Without requests, a node waits 200 ms, and a client a fifth of the idle timeout, at most 15 s |
| Silence | After 32 unanswered pings, or 12 on a client, the demand moves to other faces. Pings continue about every 60 ms |
| Expiry | A responder ends a client's session after its idle timeout. Other sessions end after 10 s of silence |

A client must not raise its packet rate during an outage. Once it has received Data for 2 s, its faces without Data therefore share one limit: the rate at
which it has sent feedback, with a burst of 0.2 s. That limit delays the timers above. For the first 2 s of a new session, it also applies to any
feedback beyond one per 24 Data packets.

### Repeats

The loss of some packets would cost a timeout, so a sender repeats them without waiting for one.

**Hellos.** An initiator sends three copies at once. Each further one follows after 2 ms plus a quarter of the elapsed time, and at most about 60 ms.
On its first connection, a client sends one every 1.5 ms for the first 110 ms, and counts the elapsed time from then. The interval grows to about 300 ms after 4 s, or after 10 s of a reconnection.
Each attempt then has three copies if the face has lost Data.

**Chunks.** Small chunks and acknowledgements travel in three consecutive packets. After a retransmission, a small chunk is in every packet.
So is a large one after 8 attempts, which makes the face silent on a path that drops packets of its size.

**Control packets.** A *series* repeats a Control packet until the neighbor confirms it. It has up to 8 packets within half an RTT, or up to 48 if the session
has lost a packet in the last 60 s. After such a loss, the feedback of a client's first session is also a series, until the session has had 128 Data packets.
A sender that still waits at its first credit one RTT after it was raised counts as such a loss.
On the sessions of a busy sender, periodic reports and notices start no series.
A slow or congested link increases the intervals between repeats, and delays replies. Packets beyond the third need a budget:

| Session | Budget in packets |
|---|---|
| A client's first session | 128, during the first 2 s of each fetch. Three times as many after a loss |
| A client that has reconnected | None, because all clients of a restarted router reconnect at once |
| Between nodes | 128, refilled at 100 per second |
| Any | At least 9 after each of the first two consecutive timeouts |

A responder that receives more than 128 client Hellos in 25 ms answers each token only once in that interval. In its first 512 slices to a client, it adds 8 to 12 spare slices per repaired stripe once 5 consecutive slices have been lost.
