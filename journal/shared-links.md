# Shared links in the testbed

## Problem

Behind a kernel `tbf`, 20 consoles of release 0.1.0 lost most of their packets, and no scenario showed it: every link was
private. The link model decided a packet's outcome when it was sent, and only its sender touched a link. That made the
simulator parallel and the emulator free of locks, and a shared queue breaks both.

## What release 0.1.0 does there

Simulated with `bench/links/sweep_contention.py --seed-count 20`; median / worst over the seeds. Its packets are not
ECN-capable, so `ecn` acts like the other AQM cases.

| Case | Queue drops | p99 `fair_stretch` | p95 queue, ms | `send_amplification` | Seeds that meet all goals |
|---|---|---|---|---|---|
| `fifo` | 4.6% / 63.8% | 1.42 / 4.71 | 96 / 206 | 1.12 / 3.22 | 0 |
| `shallow-buffer` | 23.5% / 58.0% | 1.59 / 8.96 | 43 / 58 | 1.41 / 2.56 | 1 |
| `policer` | 50.4% / 69.4% | 1.51 / 3.23 | 46 / 49 | 2.31 / 3.78 | 2 |
| `codel` | 19.6% / 46.6% | 1.43 / 3.52 | 72 / 197 | 1.35 / 2.17 | 4 |
| `pie` | 12.9% / 52.9% | 1.35 / 6.46 | 46 / 82 | 1.22 / 2.34 | 6 |
| `fq-codel` | 5.8% / 24.3% | 1.22 / 2.06 | 41 / 889 | 1.14 / 1.43 | 7 |
| `ecn` | 8.0% / 39.3% | 1.41 / 2.09 | 67 / 822 | 1.16 / 1.83 | 5 |
| `jitter` | 41.3% / 67.5% | 1.54 / 3.90 | 72 / 172 | 1.92 / 3.39 | 5 |
| `capacity-steps` | 22.7% / 67.6% | 1.32 / 6.12 | 105 / 461 | 1.42 / 3.34 | 4 |
| `two-routers` | 12.2% / 63.3% | 1.56 / 3.40 | 105 / 231 | 1.24 / 3.11 | 4 |
| `many-links` | 28.7% / 58.7% | 1.58 / 2.35 | 67 / 189 | 1.29 / 1.99 | 0 |
| `small-shares` | 56.8% / 69.5% | 1.26 / 1.63 | 71 / 239 | 2.76 / 3.87 | 0 |
| `same-second` | 57.1% / 67.7% | 1.19 / 1.28 | 84 / 239 | 2.74 / 4.89 | 0 |

It keeps the link busy (median 99.6% in `fifo`), so completion times alone would have hidden most of this.

The back ends agree, one run each with that controller, behind the sender's new limits and with ECN-capable packets. The
machine was oversubscribed, so both real runs were invalid by a p99 lag of 5.5 to 6.0 ms.

| Simulated / real processes | Duration, s | Largest drop ratio | Largest `fair_stretch` | `send_amplification` |
|---|---|---|---|---|
| `shared-bottleneck.toml` | 37.8 / 37.2 | 21% / 14% | 2.16 / 1.91 | 1.40 / 1.27 |
| `access-network.toml` | 62.3 / 59.3 | 26% / 29% | 2.35 / 2.45 | 1.32 / 1.32 |

They agree less for the first controller with synchronized drains. On `shared-bottleneck.toml` its largest `fair_stretch` was 1.19
simulated, and 1.32, 1.29 and 1.78 in real runs with a p99 lag of 3.2, 6.0 and 12.6 ms. In the last, the link was only 81% busy.
The simulator has no scheduling noise, so confirm a delay-based controller with `run`.

## Queues

| Option | Result |
|---|---|
| Decide at the send time, as for FIFO | Not built. It works for PIE, and almost for CoDel. In fq_codel a later packet changes the departure of an earlier one, and so does a `set_rate` fault |
| Store the packets, and run each RFC's enqueue and dequeue steps | Chosen: `QueuedLink`. It shares the policer, loss, delay and damage with `LinkModel`, and a test shows that both give a FIFO's packets the same arrival times |
| Store packets on every link | Rejected for the costs below. Private FIFO links keep the old model |

Cross traffic is packets here, because an AQM needs them. With plain tail drop an aggressive client would displace it and
beat its ideal time, so it has three packets of extra buffer.

## Simulator

A hop as one more host would limit the window to its delay, and an egress link typically has almost none. Routes have no
cycles, so hops instead run after the hosts in each window, in order of depth. A hop runs ahead by the least delay before
it, up to 5 ms, so only the delay of a whole route limits the window. The trace depends on neither windows nor threads.

3,000 dual-homed consoles with 8 MB each on the release topology, with 8 threads:

| Links | CPU s | Serial part, CPU s |
|---|---|---|
| Private | 46 to 50 | not measured |
| With egress links that never fill | 109 to 116 | 7.8 |
| The same, with packets distributed to hops in parallel (chosen) | 115 to 118 | 2.5 |

Wall times ranged from 23 to 135 s with the machine's load and could not rank the last two. The serial part is the main
thread's CPU time above that of the others, in one run. The extra cost is spread over cache misses and one allocation per packet.

## Emulator

One thread for all clients of a connected group of links would be simplest, but would limit a router, or with dual-homed
clients a region, to one core. Instead each hop has an owner thread, and packets move between threads once per tick, and
between shards through the tunnel. Sockets are drained one after another, so their timestamps interleave. A hop therefore
stays 1 ms behind and sorts its arrivals; a packet that is later than that counts as lag.

`merge.toml` with 20 MB, at 1.3 Gbit/s, two runs each: 12.8 and 12.9 CPU s and a p99 lag of 1.4 ms on private links; 21.0 and
21.3 CPU s and 2.2 and 5.5 ms with an egress link that never fills. The median `fair_stretch` was 1.06 in all four. A stall of
one thread now delays the clients of all threads, so a busy machine invalidates these runs sooner.

1,000 clients behind one link had a p99 lag of 55 ms on the default of 4 threads, 3.4 to 5.1 ms on 8, and 4.3 to 5.9 ms on 16.
The default now counts such a link twice.

## Warm caches

A real router's memory cache can be filled only through its faces, so both back ends prefetch with the rate limits off. That
also fills the routers in between, which are restarted afterwards. Two effects remain: a router that is warm for one content
keeps another that passed through it, and a warm router next to an origin starts with the rate estimate of the setup.
