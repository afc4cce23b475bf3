# UDP batching

**Problem.** A slice is one datagram of about 1,200 bytes, so 10 Gbit/s is a million datagrams per second. The roofline
program showed that one system call per datagram costs more than the coding.

**Method.** `udp_benchmark`, measured on loopback: one thread fills and sends 4,096 datagrams to 4 sockets in bursts,
then receives and compares them. Each variant changes one constant. The table has Gbit/s per core of thread CPU time,
as the median (range) of 7 alternating runs, on an AMD EPYC VM with Linux 7.3 whose 32 cores were all busy. The send
time includes the loopback's receive softirq, but no wakeup and no transfer between cores.

| Send | Burst 1 | Burst 4 | Burst 16 | Burst 52 |
|---|---|---|---|---|
| **Chosen:** GSO, sendmmsg, 128 KiB batch | 1.7 (1.6-1.8) | 6.3 (5.5-6.8) | 22.4 (16.5-25.4) | 50.7 (41.2-58.0) |
| No GSO | 1.7 (1.6-2.1) | 1.8 (1.7-2.1) | 1.8 (1.7-2.1) | 1.8 (1.7-2.1) |
| The receiver has no GRO | 1.7 (1.6-2.1) | 3.5 (3.4-4.0) | 6.5 (5.3-6.8) | 7.3 (6.5-7.8) |
| One message per system call | 1.6 (1.5-1.9) | 6.0 (5.6-6.9) | 20.6 (19.2-24.3) | 46.6 (41.4-53.9) |
| 64 KiB batch | 1.7 (1.6-2.0) | 6.2 (5.8-7.6) | 21.7 (18.0-25.6) | 48.2 (39.9-58.4) |
| 512 KiB batch | 1.7 (1.6-1.8) | 6.3 (5.2-7.7) | 21.3 (18.2-25.5) | 48.3 (43.0-56.6) |
| 4 MiB batch | 1.6 (1.6-1.7) | 6.1 (5.7-6.6) | 20.3 (18.5-22.7) | 38.6 (32.0-47.4) |

| Receive | Burst 1 | Burst 4 | Burst 16 | Burst 52 |
|---|---|---|---|---|
| **Chosen:** GRO, up to 32 messages or about 256 KiB | 7.3 (6.5-9.4) | 17.9 (15.6-22.0) | 44.6 (32.5-64.8) | 83.8 (62.0-101.6) |
| No GRO | 6.7 (6.4-10.9) | 6.9 (6.3-8.4) | 7.4 (6.8-8.9) | 7.6 (7.2-9.3) |
| One message per system call | 5.7 (5.0-6.8) | 15.5 (14.0-17.1) | 42.0 (30.9-47.3) | 68.8 (63.6-84.0) |
| Always 32 messages | 6.9 (6.1-11.0) | 18.5 (15.8-24.1) | 41.0 (33.5-69.7) | 73.8 (62.0-102.9) |

**Findings.**

- A send costs about 5.6 us per message and 0.08 us per further datagram in it. The burst size per face is therefore the
  one parameter that matters, and it belongs to the pacer.
- The guess that batching across faces would recover the cost of small bursts was wrong: sendmmsg gains 5 to 9%, within
  the noise. At burst 4, `perf` shows a flat profile through the UDP and IP layers: the two copies take 9%, and no other
  function more than 3%. io_uring removes only system call entries and `MSG_ZEROCOPY` only the send copy, and loopback
  copies anyway, so neither was built.
- A batch that exceeds the 1 MiB L2 cache costs 24% at full bursts. Below that, its size does not matter.
- A wildcard or dual-stack socket, with a source address in every message, costs nothing measurable (single runs: 45,
  49 and 47 Gbit/s for a specific address, `0.0.0.0` and `[::]`).
- `epoll_pwait2` met a 250 us deadline 102 us late at p50 and 473 us at p99; 50 us of that is the default timer slack.

**Decisions that are not about speed.**

- EINVAL means either "segmentation failed" or "invalid destination", and a peer can cause the second with source port
  0. It counts as a fallback only if the same datagrams then succeed unsegmented.
- The first version then disabled GSO for the socket, so one client behind MTU 1,200 took the other clients' mean message
  from 44,314 to 1,212 bytes. A table of destinations would need a bound and an expiry. The batch now remembers nothing: a
  refused message costs one failed system call, and its datagrams follow in one sendmmsg. The mean stays at 43,016 of 43,455.
- `SK_MEMINFO_DROPS` counts a coalesced message as one drop, up to 53 times too few. The kernel does not report the size,
  so the count is scaled by the mean of the last 1,024 or so messages. That is exact for equal messages, and an estimate otherwise.
- IPv4 datagrams have no DF bit and ignore the path MTU cache, so a link below MTU 1,280 fragments them instead of
  dropping them, and ICMP cannot disable GSO.
- With SO_REUSEPORT on all sockets, a second router on the same port would start and receive nothing. The first socket
  binds exclusively and gets the option afterwards.
- The kernel steers a coalesced message by its first datagram. Two sessions between the same pair of ports could reach
  the wrong worker, so each path of a client has its own socket.
- At exit, the loop first polled the node 8 more times. A face table serves 32 faces per poll, so SIGTERM would have
  closed only about 300 faces. The limit is now a time.
