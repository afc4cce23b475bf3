# The manual's measurements at `787e7854`

**Problem.** [performance.md](../docs/performance.md) mixed the figures of five releases, and a reader could not tell which of them still held. It now has only figures of 0.5.0.
This file keeps the page as it was. "The release", "Ordered service", "Beside the kernel's TCP", "Time until installed", most of "Router" and the last table of "Uplinks and caches" were measured
during the work on 0.5.0. The other sections are of 0.4.0 or earlier, and [measurement-sweeps.md](measurement-sweeps.md) has their complete sweeps.

Figures are *measured* on real processes with emulated links, *simulated* in virtual time, or *extrapolated*. Unless stated, the machine is a shared 32-core AMD EPYC virtual machine,
and a figure is the median of 3 runs, with any range in parentheses. *Stretch* is a fetch's time divided by (its ideal time + 0.5 s).

## The release

[`write_release.py 32-cores`](../docs/release-run.md) has 603 mixed consoles at their real rates, a patch of 240 MB, 12 full ports, skewed regions, cold caches and faults at the peak.
Measured on real processes with `--seed 7` and `run --threads 20 --realtime`, three times alternately with 0.4.0. All runs were valid, and no fetch failed.

| | Today | 0.4.0 | Goal |
|---|---|---|---|
| Mean fetch over that of the [ordered schedule](../docs/testbed-limits.md), 54.8 s | 1.085 (1.085-1.088) | 1.51 (1.49-1.53) | 1.10 |
| p99 of a fetch over its pooled fair time | 1.14 (1.14-1.16) | 2.10 (2.06-2.17) | 1.20 |
| Last console over its limit, 149 s | 1.06 (1.06-1.07) | 1.30 (1.29-1.32) | 1.25 |
| Bytes from other regions | 20% | 8% | |
| Verified Gbit/s per router core | 3.9 | 1.8 | |
| Verified Gbit/s per core, with the emulator and the consoles | 1.09 (1.09-1.10) | 0.49 (0.48-0.50) | 1.4 |

### A tenth of the release

[`tenth`](../docs/release-run.md) ran once on real processes, at commit `8e658e1f`, on 32 shared virtual machines with 8 cores: 8,000 consoles, 6 GB, 71 routers, cold caches and faults at the peak. 6.4 of its 48 TB crossed between machines.
**The run is invalid**, with a p99 lag of 65 ms and 0.26% unintended drops; the host withheld 13% of the CPU time.

| | All 8 zones | The best zone | Goal |
|---|---|---|---|
| Wrong, partial or failed fetches | 0 | 0 | 0 |
| Mean fetch over that of the ordered schedule, 1,309 s | 1.20 | 1.10 | 1.15 |
| p99 of a fetch over its pooled fair time | 1.59 | 1.29 | 1.25 |
| Last console over its limit, 4,092 s | 1.25 | | |
| Verified Gbit/s per router core | 3.8 | | |
| Largest router RSS | 5,912 MiB | | |

### On many machines

Measured once each on real processes, as [shards](../docs/testbed-shards.md) on shared 8-core AMD EPYC virtual machines, with `--tunnel-mtu 60000` and the congestion controller of 0.1.0.
Each console has private links of 100 and 30 Mbit/s with 1 to 8% loss, and verifies every byte. Caches start cold. At the peak, 10% of the
routers crash for 2 s, 5% of the edge routers pause for 3 s, one region is partitioned for 10 s, and two of the four origins lose power for 10 s.

| | `release-full.toml` | `release-6gb.toml` |
|---|---|---|
| Commit | `63e5748` | `565130c` |
| Machines | 247 | 5 |
| Routers | 600 | 8 |
| Consoles | 80,000 | 800, within one hour |
| Patch | 256 MB | 6 GB |
| Wrong, partial or failed fetches | 0 | 0 |
| Verified Gbit/s, in the best 120 s | 1,135 | 14.3 |
| Median stretch | 1.022 | 1.042 |
| p99 stretch | 1.144 | 1.096 |
| Worst stretch | 1.75 | 1.11 |
| Bytes received per content byte | 1.044 | 1.043 |
| Origin egress, as a part of the delivered bytes | 0.013% | 0.25% |
| p99 `recovery_time_s` | 3.4 | 0.92 |
| Largest router RSS | 373 MiB | 5,838 MiB |
| Verified Gbit/s per router core | 4.0 | 4.2 |

The full-size figures have these limits:

- Without the allowance of 0.5 s, the p99 stretch is about 1.18.
- The consoles ran inside the emulator, on the machine of their edge routers. Only 0.8% of the bytes crossed between machines.
- The busiest region has only 1.9 times the consoles of the least busy one, because a region must fit one machine.
- 27 of the 247 shards exceeded the [validity limits](../docs/testbed-run.md#valid-runs), which the run meets only over all packets together. Of the
  507 consoles with a stretch above 1.2, 385 ran on three machines that lost CPU time to other tenants.

## Sizing

Extrapolated from the full-size run to a 6 GB patch at 1.07 Tbit/s, with half of the CPU time left unused.

| Role | Measured | Cores | Memory | Bandwidth |
|---|---|---|---|---|
| Edge router | 2.4 Gbit/s on 0.55 cores; the busiest 3.9 Gbit/s on 0.73 | 2, and 1 more per further 2 Gbit/s | 8 GiB | 5 Gbit/s to consoles; 2 x 1 Gbit/s upstream |
| Regional or core router | Sends up to 13 copies of the patch, at about 2 Gbit/s per core | 2 | 8 GiB | 130 Mbit/s per downstream router, and up to 1 Gbit/s to one that restarts |
| Origin | Sends up to 3.3 copies; all four peak at 2.5 Gbit/s; 240 MiB RSS | 2 | 1 GiB, and the patch on disk | 1 Gbit/s |

## One console, beside other downloaders

Measured with version 0.1.0 and `sudo bench/peers/run --parallel 22`, in Mbit/s from process start to exit, with every output compared. Link 1 has 100 Mbit/s
and 20 ms, and link 2 has 30 Mbit/s and 60 ms, each with one RTT of buffer. rankcast fetches through a cold router. The others fetch from
nginx with BBR, and curl uses link 1 only. Unless stated, the file has 100 MB, and the links lose 2% and 6% in both directions.

| Case | Ideal | rankcast | aria2c | MPTCP | curl |
|---|---|---|---|---|---|
| No loss | 130.0 | 121.7 | 99.2 | 112.3 | 95.0 |
| 2% and 6% loss | 126.2 | 117.3 | 81.5 | 92.5 | 92.2 |
| 10% loss | 117.0 | 108.2 | 70.3 | 63.9 | 75.2 |
| 10% loss in bursts of 8 packets | 117.0 | 105.9 | 83.1 | 75.1 | 42.9 |
| 1 GB | 126.2 | 120.6 | 117.9 | 102.4 | 92.1 |
| 1 GB with 10% loss | 117.0 | 111.6 | 108.4 | 74.3 | 76.3 |
| Link 1 fails at 3 s | 44.6 | 40.4 | 33.0 | 31.2 | fails |
| Link 2 fails at 3 s | 109.6 | 102.0 | 83.0 | 79.0 | 92.1 |
| The server is down for 2 s | 95.9 | 89.3 | 54.9 | 64.8 | 72.4 |

Bursts are counted in packets, so a TCP flow that backs off prolongs its own burst. That overstates the lead over curl and MPTCP.

On one link of 2.5 Gbit/s with 5% loss, a console gets 92 to 94% of the capacity on 0.7 cores (`bench/links/measure_fast_link`, with a warm
router and the AVX2 kernel). The 6 GB of `scenarios/full-patch.toml` arrive with a stretch of 1.05, in 34 MiB of client memory.

## Without UDP

Measured with `sudo bench/peers/run --cases udp-blocked --runs 7`, on the same two links, which now drop all UDP. The TCP is the
kernel's, with BBR. rankcast's time includes the 0.4 s before it falls back. The machine was overloaded, so the links delivered some
packets over 5 ms late.

| 100 MB, median and range in Mbit/s | Ideal | rankcast | aria2c-bbr |
|---|---|---|---|
| loss-0-0 | 130.0 | 110.7 (109.4-111.4) | 99.7 (97.2-106.3) |
| loss-2-6 | 126.2 | 105.5 (100.2-105.7) | 94.1 (76.6-106.9) |
| loss-10-10 | 117.0 | 88.8 (70.6-92.2) | 76.6 (51.8-99.3) |

A whole fetch of 1 kB over two 20 ms links takes 0.55 to 0.62 s. A router core serves 5.1 to 5.4 Gbit/s to one client, against 8.3 to 8.9 over
UDP. A connection costs the router 20 KiB, and 41 KiB more if the client requests and does not read.

## Ordered service

Measured on real processes with `bench/contention/run --cases simultaneous`, on five cores of a busy machine. 32 consoles with one link and 1 to 8% loss start within 2 s, and offer 8 times
a port of 160 Mbit/s. Each fetches 50 MB. The cells are the median and the range of three alternating runs.

| | Mean fetch, s | Slowest fetch, s | IP bytes sent per content byte |
|---|---|---|---|
| 0.5.0 | 54.4 (54.3-54.7) | 89.5 (88.4-89.5) | 1.10 |
| 0.4.0 | 85.8 (85.7-86.4) | 88.3 (88.0-89.0) | 1.10 |
| aria2c and nginx with BBR | 89.6 (84.4-90.8) | 108.8 (108.8-117.1) | 1.41 |

Simulated with `bench/links/sweep_ordering.py --first-seed 3001`. The mean ratio is over the [ordered fluid schedule](../docs/testbed-limits.md); equal shares have 1.5 to 1.7 with `--ports`.

| Case | Mean ratio | p99 `pooled_stretch` |
|---|---|---|
| 100 random crowds on 1 to 16 routers, with faults | Median 1.116, worst 1.28. The goal is a median of 1.10 | Mean 1.11. 5 exceed 1.20, and the worst has 1.26 |
| `--ports`, one seed: a plain port, `--egress-limit`, 10% loss, a restart, a buffer of 3 ms or a policer | 1.03 to 1.08 | At most 1.07 |
| A tenth of the rate for 20 s | 1.11 | 1.07 |
| FQ-CoDel, or 4 CUBIC flows for 20 s | 1.52, 1.32 | 1.18 |
| Only aggregation links are full | 1.24 to 1.25 | 1.11 to 1.16 |

## Shared bottlenecks

Simulated with equal shares and `bench/links/sweep_sharing.py --first-seed 9001`, in [these suites](../docs/testbed-shared-links.md). A mixture has up to 100 consoles and
300 Mbit/s on one to four routers, with faults and unequal clocks. The last column has fewer seeds, measured with `--back-end run` on 8-core virtual machines.
The emulator lagged in two of those runs.

| Suite | Goal | Simulated | Seeds that miss | Measured seeds that miss |
|---|---|---|---|---|
| `mixed` | p50 `fair_stretch` at most 1.10 | 1.08 over all fetches | 34 of 200 | 4 of 8 |
| | p99 at most 1.25 | 1.33 over all fetches | 56 of 200 | 3 of 8 |
| | Bytes within 2% of what headers and loss require | Median 2.7% | 130 of 200 | 8 of 8 |
| `isolation` | Other consoles cost at most 2% | Median 0.1%, worst 2.9% | 2 of 60 | 0 of 2 |
| `competition` | A console has 0.5 to 2 shares | Median 0.88 | 6 of 60 | 1 of 4 |
| | A TCP flow has 0.5 to 2 shares | Median 1.3 | 21 of 60 | 3 of 4 |
| `minority` | A console over TCP has 0.8 to 1.2 shares | Median 0.98, worst 3.0 | 1 of 30 | 0 of 2 |
| | The same with four routers | Median 1.13, worst 1.8 | 7 of 30 | 0 of 2 |
| `slow-port` | At most 5% drops | Median 0, worst 37% | 11 of 60 | 0 of 2 |
| | Recovery within 10 s | Worst 5.5 s | 0 of 60 | 0 of 2 |
| `stalls` | At most 5% drops | Median 0, worst 20% | 8 of 60 | 0 of 2 |

- In `mixed`, the p95 is 1.27 to 1.28 behind full ports, shared policers and FQ-CoDel, and over TCP. It is at most 1.25 in the other classes. No fetch fails.
- With one bottleneck per router (`sweep_contention.py --first-seed 11001 --seed-count 20 --max-consoles 200`), the median seed has a p99 of 1.11 behind
  CoDel or PIE, and 1.14 to 1.22 behind a policer, FQ-CoDel or jitter. The worst seeds exceed 2. Release 0.2.0 had medians of 1.07 to 1.13.
- `release-contended.toml`, whose goal is a p99 of 1.10, has no valid run at full size.
- One valid run of the [rehearsal](../docs/rehearsal.md) at 10% size, with 4% of the real rates, had a `fair_stretch` of 1.10 at the median and 1.19 at p99.
  None of its 8,400 fetches failed. It ran commit `536d2fd` on 21 virtual machines.

### Beside the kernel's TCP

`sudo bench/contention/run_links --parallel 16 --seeds $(seq 401 448)` runs one console or router beside 0 to 8 CUBIC or BBR flows, on FIFO, CoDel, PIE, policed and cellular links of 6 to 920 Mbit/s.
Measured once per link, on 32 idle AMD EPYC cores:

| Goal | Links that meet it | Worst |
|---|---|---|
| At least 0.7 times the smaller of an equal share and what BBR gets in its place | 48 of 48 | 0.72 shares, on a cellular link |
| Without random loss, TCP loses at most 2 shares | 42 of 48 | 6.3 shares, beside 6 CUBIC flows behind a policer |
| Alone on a link of constant rate, packets queue for at most 25 ms at p95 | 6 of 6 | 15 ms |

The [last comparison of crowds with the kernel's TCP](measurement-sweeps.md#shared-links-beside-kernel-tcp) used the controller of release 0.2.0.

## Access links

Simulated with `bench/links/sweep_links.py classes --first-seed 5001`: 30 seeds per class, cold routers and 30 s of content. Links have 0.5 to
500 Mbit/s, 2 to 150 ms and 1 to 10% loss, unless the class changes that.

| Link class | Median stretch | Worst stretch | p95 queueing delay of the median link |
|---|---|---|---|
| loss-free | 1.033 | 1.052 | 15 ms |
| random-loss | 1.037 | 1.059 | 15 ms |
| heavy-loss | 1.054 | 1.146 | 14 ms |
| gigabit | 1.011 | 1.035 | 2 ms |
| long-rtt | 1.096 | 1.232 | 28 ms |
| shallow-buffer | 1.045 | 1.067 | 6 ms |
| policer | 1.038 | 1.087 | 0 ms |
| slow-uplink | 1.039 | 1.201 | 15 ms |
| large-jitter | 1.082 | 1.163 | 49 ms |
| changing-rate | 1.100 | 1.413 | 25 ms |
| changing-delay | 1.041 | 1.130 | 15 ms |

A tree takes at most 1.03 times as long as a file of the same bytes on 49 of 51 links (`sweep_links.py trees --first-seed 7001 --seed-count 3`, simulated).
The other two, with heavy loss and a changing rate, take 1.06 and 1.08 times as long. The median of each link class is at most 1.013.

These cases are slower (simulated):

- A long, fast path behind cold routers reaches the client's [window limit](../docs/fetching.md#paths). 4 GB at 10 Gbit/s and 40 ms has a stretch of 1.07.
- A short fetch on a long path is bound by round trips: 30 MB over 60 to 300 ms has a p99 stretch of 3.4.
- Redundant handshake packets queue on an uplink under 0.35 Mbit/s. They delay a fetch by 1.2 s at 20 kbit/s.
- Of 340 random pairs of paths, at least four were 7 to 33% slower than their better path alone.
- Behind [several router tiers](partial-rank.md#cost) whose links are slower than the console, the stretch is 1.07 at the median and up to 2.2.

## Loss

Simulated with `bench/links/sweep_links.py loss --first-seed 5001 --seed-count 300`: 10% loss in both directions on two hops, a 100 Mbit/s, 20 ms
access link and a cold router. The slowdown is the time divided by the time without loss. For a large fetch it is at least 1.111.

| Size | Time without loss | Median slowdown | Worst slowdown | Worst in bursts of 8 packets | Runs of 300 above 2 in such bursts |
|---|---|---|---|---|---|
| 1 kB | 0.071 s | 1.000 | 1.451 | 2.074 | 1 |
| 10 kB | 0.075 s | 1.404 | 1.745 | 2.206 | 2 |
| 100 kB | 0.117 s | 1.303 | 1.617 | 1.846 | 0 |
| 1 MB | 0.197 s | 1.276 | 1.402 | 1.718 | 0 |
| 10 MB | 0.947 s | 1.144 | 1.175 | 1.777 | 0 |
| 100 MB | 8.457 s | 1.114 | 1.118 | 1.254 | 0 |

Over three hops, 9 of 4,500 runs of up to 3 MB exceed 2, and none from 10 MB. `sweep_links.py random-paths --first-seed 90001 --seed-count 2000` has
one or two paths of 20 to 1,000 Mbit/s and up to 300 ms per hop, independent loss, and 1 to 100 MB. Its median slowdown is 1.29, and its worst 1.84.

## Router

Measured with `bench/router/run --workers 8` and 1.5 or 3 GB of content, on loopback with MTU 1500, on idle 32-core AMD EPYC virtual machines without GFNI. Each run is listed.
The router has 8 CPUs, and its time includes the kernel and the loopback's receive side. Consoles have 1 to 8% loss, declare their true rates, and compare every slice with the
published bytes. TCP consoles have a rate limit, but neither loss nor delay. *Wire* is IP bytes per content byte.

| Case | Load | Gbit/s | Per core | Wire |
|---|---|---|---|---|
| `release` | 3,300 consoles of 25 to 1,000 Mbit/s, 3% over TCP, and three contents; a port of 44 / 46 Gbit/s | 39.7 / 42.7 | 11.3 / 9.7 | 1.08 |
| `release-restart` | The same, 10 s after a crash, with an empty cache | 39.2 / 40.8 | 12.5 / 11.7 | 1.08 |
| `release-disk-restart` | The same with a disk tier, and memory for half of the content | 39.3 / 42.1 | 10.1 / 8.3 | 1.08 |
| `release-unlimited` | 1,000 such consoles without a port: 3 times the CPU's capacity | 79 | 10.1 | 1.08 |
| ... with 12 and 16 workers | 412 consoles per worker. With 16, the load generator is saturated too | 102, 110 | 8.9, 7.6 | 1.08 |
| `crowd` | 30,000 consoles without a port | 80, 68, 59 | 10.6, 8.8, 7.8 | 1.08 |
| `children` | 20 child routers on lossless links | 60, 63 | 8.7 | 1.05 |

- While 20,000 consoles per second connect and resolve a name, p99 of the handshakes is 0.08 s, and transfers of 35 Gbit/s [fall](handshake-storm.md) to 31-34 over 3 s, and to 26-32 in the worst second (3 runs).
- With 30,000 consoles, a worker [pauses](worker-pauses.md) for 10 to 50 ms about 1.5 times per second and router. With 3,300, that happened only after a restart.
- Consoles that declare no demand, as those of 0.4.0, [cost more and get less equal shares](saturation.md#eight-workers-without-ordered-service).
- One core serves slow consoles 9.8 Gbit/s over UDP and 4.1 over TCP, and 12.1 from the disk tier. It serves 23,400 objects of 16 KiB per second, or 9,400 by name.
- A lightly loaded router costs more per byte, because it pays [per wake-up](crowd-bursts.md): 3 to 4 Gbit/s per core at 0.85 Gbit/s.
- [Tokens](../docs/entitlements.md) cost a transfer nothing measurable: `paced-entitled` has 5.7 to 6.0 Gbit/s per core, and `paced` 5.6 to 6.0 (8 workers, 3 runs, real processes).
  20,000 consoles per second connect, prove a token of a `TokenIssuer` and resolve a name in 0.24 to 0.32 s at p99 (`handshakes-entitled` with 64,000 consoles). That takes most of the 8 cores, and the router runs no transfer meanwhile.
- Worker 0 decodes everything, so a router ingests at most about 16 Gbit/s. An origin sends on one thread.

`sudo bench/peers/run_script bench/router/compare_nginx.py --size-bytes 1000000000` gives each server and its interrupts one CPU, with an eighth of the `release` load on kernel links.
The router serves 10.2 (8.8-11.7) Gbit/s per CPU. nginx with BBR saturates its CPU at 4.2 (4.2-4.6) Gbit/s over HTTP. That kernel has no `fq`, so TCP paces with its own timers.

The remaining figures are those of 0.1.0.

- For unshaped clients, one core sends 17.2 (15.1-17.5) Gbit/s from a warm cache, and 4.3 (4.2-4.5) from a cold one. nginx sends 20.7 over HTTP and 6.0 over HTTPS.
  [The journal](measurement-sweeps.md#router) also has the disk tier and the roofline.
- 10,000 faces that request one cold generation cause one upstream fetch, and cost under 5.5 KiB each.
- Peak RSS is 518 to 526 MiB with `--cache-size 512MiB`. It reaches 1.2 times a cache of 256 MiB when large and small objects displace each other.
- One core decodes 82 Gbit/s with 5% coded slices and 9.2 Gbit/s with only coded ones (`codec_benchmark`, AVX2).

## Coding and merging, beside their baselines

Simulated with `bench/baselines/compare_baselines.py`. Each figure is the worst stretch of 3 seeds.

| Case | `unmixed_forwarding` | `counter_rule` | `full_rank_only` | `uncoded_multipath` | rankcast |
|---|---|---|---|---|---|
| Shared parent, 2 paths | 1.67 | 1.69 | 1.03 | 1.05 | 1.03 |
| Shared parent, 4 paths | 3.43 | 3.30 | 1.03 | 1.04 | 1.03 |
| The same, origins are the bottleneck | 1.51 | 1.38 | 2.08 | 1.06 | 1.05 |
| The same, one link fails | 2.74 | 2.69 | 1.04 | 1.06 | 1.04 |
| 4 paths of 2 to 100 Mbit/s | 2.31 | 2.14 | 1.03 | 1.07 | 1.03 |
| The same, 5 MB | 1.52 | 3.67 | 0.94 | 1.62 | 0.94 |
| Butterfly | 1.47 | 1.47 | 2.07 | 2.03 | 1.08 |
| Butterfly, 5% loss, uneven delays | 1.47 | 1.47 | 2.08 | 2.55 | 1.14 |

On trees, coding gains almost nothing over uncoded disjoint ranges. It gains a factor of 2 where two clients share a bottleneck but have
different side paths, as in the butterfly. rankcast's rank waste is at most 0.21%, and that of the first two baselines 23 to 66%.

While the upstream is paused for 10 s, 30 consoles keep their rate of about 100 packets per second, and the PIT peaks at 9 entries. With a timer per
request (`per_request_timers`), they send 36,713 packets per second and the PIT has 347,383 entries.

## Choice of routers

These figures are simulated, with seeds from 5001.

`bench/links/sweep_routers.py --regions 1 --consoles-per-router 4 --duration 25` has 10 routers and 40 consoles of 10 Mbit/s with 1 to 8% loss, whose links
add up to 90% of the egress. The faults crash one router and slow another to a tenth, which leaves less egress than demand.

| p99 `fair_stretch`, 3 seeds. A console knows | Without faults (goal: 1.15) | With faults (goal: 1.25) |
|---|---|---|
| Two bootstrap routers | 1.08-1.14 | 1.14-1.19 |
| The same, with a tenfold skew of the egress rates | 1.12-1.30 | 1.14-1.32 |
| Its region, with a tenfold skew of the first entries | 1.11-1.13 | 1.18-1.26 |
| Three routers, with the same skew | 1.20-1.25 | 1.20-1.21 |

`bench/links/measure_router_changes.py` has four routers and consoles of 10 Mbit/s:

| Figure | Goal | 3 to 6 seeds |
|---|---|---|
| Time until the consoles of a slowed router have 90% of their goodput again | 2 s | 1 to 1.5 s |
| Time until a restarted router has 80% of the mean load | 10 s | 3 to 5 s, or 19.5 s if all consoles fill their links without it |
| The same for a router whose rate is restored | 10 s | 5.5 to 8.5 s |
| Then, the standard deviation of a router's load per second | | 2 to 6% |
| Among 12 consoles on one link, the share with four routers / with one | 1 | 1.1 to 2.2 |

A redirect adds one round trip to the bootstrap router (simulated). `build/bench/bin/bootstrap_benchmark --port PORT` sends the Hellos of 80,000 consoles within 10 s to one
real router with two workers, and delays the replies by 80 ms. In 3 runs, all were redirected, 99% within 95 to 99 ms, and the router used 0.49 to 0.54 cores.

    sudo bench/peers/run_script bench/peers/compare_mirrors.py --demand 0.9

Twelve consoles with 20 Mbit/s and 3% loss fetch 50 MB from four servers. One server falls to a tenth of its rate after 3 s.
The slowest console, measured on real processes, one run:

| Demand / egress | Lower bound, without headers | rankcast | aria2c with BBR | The same with 16 connections and pieces of 1 MB |
|---|---|---|---|---|
| 0.9 | 23.1 s | 27.6 s | 28.2 s | 48.8 s |
| 0.5 | 20.6 s | 22.8 s | 23.4 s | 37.2 s |

## Uplinks and caches

One run of each scenario; [forwarding.md](../docs/forwarding.md) has the mechanisms. "Copies" enter the edges from their parents, and headers alone
cost 1.05. Real processes had 8 cores of a busy machine.

| Scenario | Figure | Simulated | Measured |
|---|---|---|---|
| `peered-thin-uplinks.toml` | p99 stretch / copies | 1.04 / 1.06 | 1.06 / 1.06 |
| `peered-small-caches.toml` | p99 stretch / copies | 1.03 / 1.06 | |
| The same with two edges per console, and one edge fails at 35 s | p99 stretch / copies | 1.04 / 1.35 | 1.08 / 1.36 |
| The same, but a fifth edge joins | p99 stretch / copies | 1.04 / 1.27 | |
| One edge caches half of 1 GB for 130 consoles | p99 stretch / copies | 1.04 / 1.67 | |
| `small-objects.toml`: 70 ms to an origin | p99 time | 216 ms | 237 ms |
| `butterfly.toml` | Share of the min-cut | 90% | 86% |
| Four consoles behind 2 to 3 Mbit/s links and 2 to 4 MiB caches ([method](detours.md#starvation-in-admission-queues)) | Runs with 12 s without progress | 0 of 240 | |

`bench/links/sweep_peer_groups.py --first-seed 3001` simulates 100 rings of 3 to 8 edges with 25 to 50% caches, under uplink outages, brown-outs and
crashes. The expected traffic is one copy, plus one member's share per fault. The median ring fetches 0.98 times that, and the worst 1.15 times, against a goal of 1.2.
The p99 stretch is 1.05 at the median, and at most 1.09.

Headers and recoding coefficients limit the butterfly to 93.6%, before any start-up time.

On 200 random graphs with backbone links of 5 to 60 Mbit/s (`bench/baselines/random_graphs.py`, simulated), rank waste is at most 0.31%:

| Worst console's share of its min-cut | Median | p90 | Worst graph |
|---|---|---|---|
| One console | 94% | 85% | 64% |
| Six consoles | 86% | 73% | 53% |
| Six consoles that arrive over 20 s (40 other graphs) | 88% | 73% | 65% |

The share falls with each tier of routers. Origins whose links are the bottleneck send 1.11 to 1.13 copies, measured.
[The journal](neighbor-caches.md) has the causes.

`bench/links/sweep_scarcity.py --first-seed 11 --seed-count 2` simulates 48 consoles of 25 to 300 Mbit/s, three releases, a cache of a third of them and a port of 900 Mbit/s.
The limit is the [fair schedule](scarce-crowds.md#the-limit) of the uplink, the cache and the port, which ordered service can beat. Trees behave as files do.

| Case | Uplink, Mbit/s | Mean / limit | Worst console / its limit | Copies |
|---|---|---|---|---|
| Full port and uplink | 300 | 0.85, 0.87 | 1.09, 1.07 | 4.6, 5.0 |
| The same with a cold restart | 300 | 0.86, 0.89 | 1.09, 1.29 | 4.7, 5.3 |
| The same over two routers | 2 x 150 | 0.89, 0.93 | 1.40, 1.29 | 5.9, 5.9 |
| Full uplink | 150 | 0.86, 0.86 | 1.20, 1.20 | 3.4, 3.6 |
| Idle port | 300 | 1.04, 1.04 | 1.45, 1.64 | 4.5, 4.6 |
| One release in large caches without peer links, and 8 consoles | 4 x 25 | 1.08, 1.06 | 1.30, 1.22 | 2.5, 2.3 |

With 24 consoles behind four such routers, the fastest need 1.2 to 1.4 times their limit.

## Recovery

| Case | Result |
|---|---|
| `scenarios/restart-storm.toml`: 10% of the routers restart, measured | p99 `recovery_time_s` 0.34 (0.32-0.36); 6.8 without stateless resets (simulated) |
| `simulate scenarios/router-outage.toml --seed 1001`, reduced to 200 consoles, which lose all routers at once | They send at most 1.47 times their steady packet rate (1.52 on seed 3, above the goal of 1.5); p99 `recovery_time_s` 0.28. Without the TCP fallback, slower consoles reach 1.6 times at 4 to 6 Mbit/s, and 2.0 at 1 Mbit/s |
| `bench/links/sweep_edge_restarts.py --separate-objects --first-seed 3001`: an edge restarts under 80 consoles scattered over 6 GB, simulated | They get 90% of what its links allow after 0.5 to 1.5 s with a warm peer, and after 0.5 to 2 s without one. Two uplinks of 1 Gbit/s and 80 ms need 2.5 s. Two runs on real processes without a peer needed 2 s |
| Longest gap in progress while a path is intact: `RANKCAST_MESH_SEED_COUNT=2000 build/tests/bin/router_faults_test`, simulated | 4 of 2,000 runs exceed 1 s, and the longest gap is 1.72 s |

## Testbed

| Case | Result |
|---|---|
| `run scenarios/emulator-capacity.toml` | 42.6 Gbit/s with a p99 lag of 2.8 to 3.2 ms |
| `run` of `write_release.py 32-cores --time-factor 0.01`, one run | 0.95 verified Gbit/s per core, nodes included |
| `simulate` of the same with `--time-factor 0.007`, one run each | 70 s on one thread, and 14 s on 8 |
| `run scenarios/emulator-clients.toml` | 6,000 simultaneous clients with a p99 lag of 2.1 to 4.5 ms |
| `scenarios/example.toml`, one run each | A p99 stretch of 1.046 measured and 1.035 simulated |
| `simulate scenarios/cilverne.toml --threads 10`: 80,000 consoles and 128 MB, one run | 24 minutes, 11,560 CPU s and 3.4 GiB |

One more run of each of the first two cases was invalid, at 13% steal time.

## Release keys

The times are in seconds after the scheduled release time. No console had the key before it.

| Case | First | Median | p99 | Last |
|---|---|---|---|---|
| Simulated: 80,000 consoles have the key | 0.16 | 0.20 | 0.22 | 0.24 |
| The same, with one origin and 5% of the routers stopped 0.1 s before the release | 0.10 | 0.13 | 0.18 | 2.19 |
| Real processes: 2,000 consoles have the key; the worst machine of three runs | 0.01 | 0.24 | 0.56 | 0.81 |
| The same consoles have installed 300 kB | | | | 1.81 |

The simulation (`build/bench/bin/release_benchmark`, and with `--seed 2 --faults`) has 600 routers, 4 origins of which one is an hour ahead, and two
links with 1 to 8% loss per console. The real consoles ran on seven virtual machines with 26 cores in all, and 4 origins and 15 routers on an eighth.
Their clocks agreed within tens of milliseconds, and their speeds can differ by a factor of 2. `bench/release/measure_release.py` runs the same commands on one machine,
where the installations compete for the CPU: on 8 cores, three runs had the key after 4.4, 5.5 and 6.9 s at p99.

A waiting console exchanges 76 B/s of UDP payload over two paths (simulated), and uses 0.1% of a core (measured).

## Routing

Simulated with release 0.2.0 and `routing_benchmark --routers N`: 4 origins, three tiers, 10 names, 20 ms and 1% loss per link, one seed.
Traffic includes liveness probes.

| Routers | 6 | 60 | 600 | 6,000 |
|---|---|---|---|---|
| All routes after a cold start, s | 0.11 | 0.13 | 0.13 | 0.14 |
| ... after a publish | 0.04 | 0.04 | 0.04 | 0.06 |
| ... after 10% of routers restart | 0.09 | 0.09 | 0.29 | 0.34 |
| ... after an origin stops | 0.37 | 0.37 | 0.39 | 0.50 |
| Idle traffic of the busiest node, kB/s | 3.1 | 11 | 12 | 31 |
| Heap per node, with faces and simulated links, kB | 148 | 117 | 109 | 106 |

The first limit at ten times the size is the catalog, which every router holds in full. 10,000 names cost each router 20 MB and load in 14 s, but a
requested name has its routes within 0.14 s. One origin restart then sends 5.9 MB to each router.

A revocation reaches 600 routers in three tiers in 0.18 to 0.89 s on one loaded machine (measured), and in 0.11 s with 40 ms and 8% burst loss per
link (simulated).

## Updates

Measured on real processes over loopback, one or two runs each, at load averages above 30. Every output was compared with its source.
`bench/updates/fetch_datasets` downloads three versions each of Firefox, SuperTuxKart, Warzone 2100, Widelands, Luanti, FreeOrion and ScummVM; "pak" is Widelands as one tar
file. Sizes are MB of decoded generations and hash pages; UDP payload is 1.8% more. `bench/updates/measure_updates.py sizes`:

| | firefox | kart | warzone | widelands | pak |
|---|---|---|---|---|---|
| Size / files | 303 / 53 | 735 / 5,270 | 316 / 139 | 501 / 22,002 | 521 / 1 |
| **Update from the base** | 11.0 | 4.13 | 149.7 | 55.3 | 55.3 |
| HDiffPatch 5.1.3, `-m-4 -SD -c-zstd-19-24`, patch size | 11.3 | 4.1 | 146.7 | as pak | 55.0 |
| butler 15.10.0, patch size after `rediff`, except for pak | 13.5 | 5.5 | 155.6 | 57.9 | 96.3 |
| That update: peak MiB | 50 | 50 | 82 | 106 | 92 |
| Update from two versions back, without a delta | 65.3 | 104.7 | 260.8 | 319.0 | 328.4 |
| Insertion of 1 kB | 0.01 | 0.13 | 0.02 | 0.30 | 0.02 |
| Repair of five 4 KiB ranges | 3.7 | 6.3 | 6.6 | 7.9 | 7.3 |
| Fresh install, divided by that of a version without `--base` | 1.010 | 1.015 | 1.006 | 1.012 | 1.009 |

Per CPU second, an update installs 234 (227-242) MB of Widelands, 229 (216-251) MB of ScummVM or 257 (251-272) MB of FreeOrion,
in 5 runs on an idle machine. That misses the goal of 300 MB. The CPU time is the whole process's: it also hashes the old and the new files, and runs the network. [The journal](rollbacks-and-chains.md#the-roofline-of-applying-a-delta)
has its roofline.

These programs are updated from Debian 12 to Debian 13. HDiffPatch ran on tar files of the trees, with the same options.

| MB | Godot 3 | Hedgewars | OpenTTD and Freeciv | SuperTux | Neverball |
|---|---|---|---|---|---|
| Update from the base | 29.3 | 4.14 | 10.56 | 1.68 | 0.141 |
| Its index, which has the hash of every file | 0.002 | 0.07 | 0.09 | 0.09 | 0.025 |
| HDiffPatch | 29.1 | 4.52 | 10.57 | 1.63 | 0.116 |

- `history`: after 50 versions of kart with 100 random edits of 20 kB each, a fresh install is 1.045 times a repack. Each of
  those versions stores 97 MB, because it repacks the frames that its edits have left partly unused. SuperTux reaches 1.016.
- `crowd`: 100 consoles, 20 at a time, update firefox from three versions. They receive 4,658 MB, and their cold router fetches 70.8 MB,
  as it does for one console of each version.

`measure_large_trees.py --install libxul.so` generates files that compress to 40%. It publishes them on 32 threads, and then a version with edits
throughout a quarter of the data. Each row is one run.

| | Publish: CPU s / MiB | Second version | Install | Update |
|---|---|---|---|---|
| 20 GB in 200,000 files | 830 / 827 | 1,064 / 2,946 | 123 / 89 | 45 / 80 |
| 20 GB in one file | 751 / 700 | 430 / 3,016 | 102 / 45 | 70 / 23 |

### Time until installed

`bench/updates/measure_installation.py` installs 1 GB in 10,504 files over 1 Gbit/s with 2% loss, on real processes. The download takes 7.2 s. The hard disk is a model below ext4, with 80 MB/s and 10 ms per seek.

| Seconds | Install | Resume at 90% | Update of 367 MB of files | Runs |
|---|---|---|---|---|
| Hard disk: its sequential reads and writes alone | 25 | 14 | 21.5 | Computed |
| Hard disk without a cache | 33 | 20 | 29 | 1, on 3 busy cores |
| Hard disk with 1 MB of read-ahead | 33 | 19 | 29 | 1, on 3 busy cores |
| SSD; through the shared library | 8.4; 8.7 | | | 2, on 16 idle cores |
| SSD, on loopback | 2.5-2.6; 3.0-3.1 | | | 2, on 16 idle cores |

A fetch finds a cached file of 6 GB current in 0.8 s on 4 cores, and in 0.4 s on 16 (3 runs). Memory grows with the number of files: on loopback, it is 82 MiB for this tree and 161 MiB for one of 16 GB.

## Release night

Measured once each with `bench/updates/measure_updates.py release-night`, on the same programs. Sizes are MB, and every output was compared.

| | firefox | kart | warzone | widelands | pak | Luanti | FreeOrion | ScummVM |
|---|---|---|---|---|---|---|---|---|
| Rollback to the base | 11.10 | 6.94 | 46.7 | 14.5 | 14.7 | 6.98 | 8.34 | 59.1 |
| ... divided by a direct delta | 1.02 | 1.04 | 1.00 | 0.98 | 1.01 | 1.02 | 1.03 | 1.00 |
| Update that skips a version | 21.7 | 81.6 | 243 | 322 | 323 | 7.30 | 47.5 | 113 |
| ... the two updates, one after the other | 21.7 | 81.6 | 267 | 321 | 323 | 10.5 | 47.5 | 141 |
| Preload under embargo, two versions behind | 21.7 | 81.6 | 258 | 322 | 323 | 7.07 | 47.5 | 112 |
| Further preload of a build with a fix of 1 kB | 0.49 | 0.45 | 0.64 | 1.20 | 0.49 | 0.56 | 0.42 | 0.50 |
| Its installation at the release | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

`indirect-routes` adds a public fix of 1 kB to the third version. Each cell has the MB and, for two rows, their ratio to a direct delta.

| | Luanti | FreeOrion | ScummVM |
|---|---|---|---|
| Rollback of the fix and its version | 7.23 (1.06) | 8.50 (1.05) | 59.4 (1.01) |
| Rollback of the fix and two versions | 10.8 (1.28) | 15.9 (1.97) | 43.3 (1.24) |
| Rollback of a copied installation | 6.98 | 8.34 | 59.1 |
| Change to a sibling with the fix | 1.46 | 1.43 | 2.17 |
| Update past the unpublished third version, after a repeated publish | 5.02 | 40.1 | 90.0 |

`rollback-crowd`: 100 consoles roll firefox back after the unpublish of their version. They receive 1,110 MB, and their cold router fetches 1.00 copies. So it does for FreeOrion.

## Publishing and memory

`bench/publish/latency_benchmark.py` publishes 1 kB in 47 (39-52) ms to two local origins, and in 53 (49-66) ms to four, in 6 runs on idle machines.
The goal is 50 ms. Release 0.2.0 needs 87 and 111 ms.

`bench/publish/publish_benchmark.py --size-bytes 3000000000` publishes 3 GB to two local origins in 14.5 (10.3-17.8) s, in 7 runs
at load averages of 24 to 44. That is 0.75 to 1.09 times the time to hash the file and to write and fsync two copies. Each origin
reads its copy back from the disk, which adds a median of 16% (at most 42%) when both share one disk.

| Peak RSS in MiB, measured once | Content | Ten times the content |
|---|---|---|
| Client (0.3 and 3 GB) | 40 | 42 |
| Router with a 128 MiB cache (0.3 and 3 GB) | 143 | 144 |
| Serving origin, whose 256 MiB cache fills (0.3 and 3 GB; 276 at 6 GB) | 118 | 276 |
| Publisher (0.6 and 6 GB) | 77 | 79 |

A 150 GB fetch through two router tiers completes with a stretch of 1.045 (simulated, without payload bytes). The largest
content published on real processes is 6 GB.

## What was worse at `5eb9791a`

Some of these cases ran again on the final commit, and [performance.md](../docs/performance.md) has the results. These were worse, and none has been traced.

| Case | Above | `5eb9791a` |
|---|---|---|
| Worst stretch of `sweep_links.py classes`, `slow-uplink`; simulated | 1.20 of 30 seeds | 2.84 of 20, with seed 5002; p90 is 1.15 |
| ... `heavy-loss` and `large-jitter` | 1.15 and 1.16 | 1.34 with seed 5019, and 1.41 with seed 5016 |
| `run scenarios/restart-storm.toml`, once | p99 `recovery_time_s` 0.34 | 0.40. Its `uplink_burst_ratio` of 1.28 fails the scenario's limit of 1.2 |
