# Congestion control of the message stream

The message stream between two nodes had a fixed window of 192 KiB, and repeated every chunk after one timeout or one gap. On a link whose pipe and buffer hold less,
the repeats kept the queue full ([the bug](bugs/links/catalog-load-collapses-thin-uplink.md)). The frame stream has the same window, but the congestion control of Data limits its traffic.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Halve the window on loss, as the tester suggested | At 10% random loss, that leaves about four chunks per round trip: 0.6 Mbit/s at 50 ms, where the fixed window has 11 |
| A window from the delay alone | A busy host or a TCP flow in a deep buffer would hold it at the minimum, although nothing is repeated there |
| Share the controller of Data | That runs at the receiver, which does not know that messages wait. Consoles of earlier releases would need it too |
| Double the timeout until a chunk is acknowledged | It delays the first message after an outage by up to the outage's length |
| **1.5 times what the path delivers; the delay counts only in a round trip with loss** | |

The gain of 1.5 is both the random loss that the window survives, a third, and the most that it can overshoot a link without a buffer.

A timeout repeats only the newest four chunks. If it was a delay, that is all that is wasted. If it was a loss, their acknowledgement marks all earlier chunks as lost by the existing
rule for gaps. That needs no further timer or state. Small chunks are no longer copied while more than those four wait.

## Results

`MessageCongestionTest`: 4 MB between two routers, simulated, one seed. Bytes are UDP payload per message byte.

| Link | Before: Mbit/s | Bytes | After: Mbit/s | Bytes |
|---|---|---|---|---|
| 10 Mbit/s, 20 ms, a buffer of 20 ms | 2.5 | 22.6 | 9.1 | 1.41 |
| ... with 10% loss | 0.6 | 101.9 | 8.0 | 1.20 |
| ... with a buffer of 500 ms instead | 8.2 | 1.19 | 9.3 | 1.05 |
| 10 Mbit/s, 50 ms, a buffer of 8 packets | 5.4 | 2.51 | 5.4 | 1.56 |
| 1 Mbit/s, 20 ms | Unfinished after 300 s | | 0.91 | 1.45 |
| 1 Gbit/s, 0.2 ms | 61.4 | 1.05 | 61.5 | 1.05 |
| 1 Gbit/s, 20 ms | 60.3 | 1.05 | 52.0 | 1.05 |
| 1 Gbit/s, 200 ms | 7.7 | 1.05 | 6.5 | 1.05 |
| 100 Mbit/s, 50 ms, 10% loss | 11.3 | 1.21 | 9.6 | 1.18 |
| ... in bursts of 8 | 11.8 | 1.27 | 7.3 | 1.21 |
| 1 Gbit/s, one-way delays of 10 to 400 ms | 29.3 | 1.11 | 27.2 | 1.08 |

The later runs send one message first, which shifts the losses: with bursts, the same code had 8.8 Mbit/s without it.

An independent model tester noticed that the minimum round trip never expired. After a lossy route grew from 10 to 100 ms, the transfer had 0.75 Mbit/s. A round trip with at most eight chunks now replaces the minimum,
which gives 3.8 Mbit/s; with four chunks it gave 2.3, because the window stayed just above them. A session that starts on the long route has 5.2. I had guessed 4 for the test's limit, and set it to 3 after that run.

**Cost.** A session's first bulk transfer needs about four more round trips, and a transfer over a fast link with 10% loss takes 18 to 62% longer. No message has changed.

**Left as it is.** Sessions with clients keep their fixed window of 16 KiB. A deep buffer still gets a queue of up to 192 KiB.
