# Router speed

Measured with `bench/router/run` on an otherwise idle 32-vCPU AMD EPYC VM, on loopback, as the median (range) of 3 runs,
in Gbit/s per router core with system time. Figures marked "busy" are from a shared machine.

## Against the baseline commit

| Case | `baseline` | `d53f23b` |
|---|---|---|
| Warm, unshaped | 18.7 (17.6-19.7) | 18.1 (17.6-19.7) |
| Cold | 3.1 (2.8-3.2) | 4.7 (4.3-4.8) |
| 300 faces of 50 Mbit/s on one worker | 9.6 (8.6-10.5) | 10.8 (9.9-11.3) |
| 1,000 such faces | 7.0 (6.0-7.4) | 10.6 (10.3-10.7) |
| 2,000 faces of 5 to 50 Mbit/s on 8 workers (`710c492`) | 4.7 (4.1-4.8) | 4.7 (4.2-4.8) |

The warm path started at the roofline program's 17.0 (15.7-25.7), because the first version already had segmentation
offload and [source segments](slice-coding.md).

## Each candidate by itself

| Candidate | Effect | Kept |
|---|---|---|
| GSO, GRO, batching across faces | See [udp-io.md](udp-io.md) | Yes |
| Huge pages | Cold 3.5 to 4.7; warm 18.9 to 18.1, within the noise | Yes |
| GMAC without OpenSSL's EVP layer | 520 to 337 ns per packet (busy), about 6% of the cold path | Yes |
| Larger bursts when the worker is late | 750 faces: 4.3 and 5.5 to 8.4 and 8.7 (busy, 2 runs) | Yes |
| io_uring instead of sendmmsg | Send loop only: 16.0 to 14.7 at bursts of 8, 70 to 66 at 48 (busy) | No |
| `MSG_ZEROCOPY` | Send loop only: 16.0 to 10.9, 70 to 40 (busy). Loopback copies anyway; no NIC was measured | No |
| Software prefetch of a burst's slices | Copy loop only: 262 to 237 ns per slice (busy); no gain in the roofline program | No |
| Storing each stripe contiguously | Copy loop only: 262 to 245 ns per slice (busy) | No |

We guessed that the 8 KiB stride between slices defeated the hardware prefetcher. One core reads only about 5 GB/s from
memory on this VM in either layout.

GMAC explains a small part of the cold path's gain. The rest was not isolated. The congestion controller changed in the
same period; before that, a router whose CPU was the bottleneck lost 30 to 47% of its input in its socket buffer.

## Overload

Goodput fell as the offered load rose. A face that was served late still got only its usual burst, so its receiver
measured a lower rate and asked for smaller bursts, which cost more CPU per packet. A face that is late twice in a row
now gets the packets of its whole delay, up to one segmentation-offload message. Jain's fairness index at 1,000 faces
rose from 0.64-0.99 to 0.997.

## What misses its target

**Paced faces: 4.7 against 6.** With faces of 3 to 13 Mbit/s it is 3.5, and with 50 Mbit/s it is 10.8. The cost is per
burst and per feedback packet, and a burst of 14 ms is 10 packets at 7 Mbit/s. A profile of the slow case has 43% in
sendmmsg, of which 14 points are the loopback's receive side, 14% in copying slices from memory, 9% in repairs and 7% in
waking up. None of the rejected candidates above would close the gap. The load generator matters too: one worker with
250 of the same faces reaches 5.9 (5.8-5.9) while the other cores are idle. Longer bursts would gain most, but they add
queueing delay at the console and were not tried.

**8 workers: 5.2 times one against 6,** and 5.6 times when all clients request one generation. 4 workers give 3.9
times. The 8-worker runs keep 30 of 32 vCPUs busy, and the case that reads no DRAM scales better, which suggests
shared cores and memory rather than a lock. A second machine for the clients would settle it.
