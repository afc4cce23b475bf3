# Complete measurements up to release `3e2d03f`

**Problem.** [performance.md](../docs/performance.md) had grown to 8,800 words, with cells of three values and comparisons between earlier commits.
It now has one table per topic, and this file keeps the sweeps from which those tables come. Access links, Loss and Routing use the congestion
controller of `3e2d03f`; the other sections use that of 0.1.0 unless they compare the two. A figure is the median (range) of 3 runs on a shared
32-core AMD EPYC virtual machine, unless stated.

## The release

Measured on real processes as [shards](../docs/testbed-shards.md), one run each, with `--tunnel-mtu 60000`. The machines were shared AMD
EPYC virtual machines with 8 cores, joined by a software overlay network; their speeds differ by up to a factor of 2.

Each console has 100 + 30 Mbit/s with 1 to 8% loss, and decodes and verifies every byte. Caches start cold. When the load
reaches its peak, 10% of the routers crash for 2 s and 5% of the edge routers pause for 3 s, but at least one each. One
region is partitioned for 10 s, and two of the four origins lose power for 10 s, as
[testbed-run.md](../docs/testbed-run.md#faults) describes. The regional skew is mild, because a region must fit one machine: at
full size the busiest region has 1.9 times the consoles of the least busy one.

| Scenario | `release-1-percent` | `release-10-percent` | `release-full` | `release-6gb` |
|---|---|---|---|---|
| Commit | `d8b6f73` | `412971f` | `63e5748` | `565130c` |
| Machines | 4 | 26 | 247 | 3, and 2 smaller |
| Routers (edge routers) | 8 (6) | 60 (50) | 600 (494) | 8 (6) |
| Consoles, patch | 800, 256 MB | 8,000, 256 MB | 80,000, 256 MB | 800, 6 GB, in one hour |
| Wrong, partial or failed fetches | 0 | 0 | 0 | 0 |
| Verified Gbit/s, best 120 s | 11.7 | 114 | 1,135 | 14.3 |
| Stretch p50 / p99 / max | 1.021 / 1.050 / 1.07 | 1.021 / 1.074 / 1.23 | 1.022 / 1.144 / 1.75 | 1.042 / 1.096 / 1.11 |
| Rank waste, mean | 0.055% | 0.056% | 0.056% | 0.005% |
| Bytes received per content byte | 1.044 | 1.044 | 1.044 | 1.043 |
| Origin egress / delivered bytes | 0.17% | 0.12% | 0.013% | 0.25% |
| `recovery_time_s` p99 | 0.54 | 0.88 | 3.4 | 0.92 |
| Peak PIT entries per edge router, median / max | 23 / 501 | 13 / 698 | 33 / 726 | 20 / 2,281 |
| Peak router RSS in MiB, median / max | 263 / 281 | 263 / 290 | 262 / 373 | 5,833 / 5,838 |
| Routing kB sent during the run, median edge router / busiest router | 0.4 / 7 | 0.3 / 12 | 0.3 / 28 | 0.2 / 8 |
| Routing convergence after all routers start at once | 0.12 s | 0.13 s | 0.24 s | 0.11 s |
| Verified Gbit/s per router core | 4.6 | 4.2 | 4.0 | 4.2 |
| Emulator p99 lag | 1.4 ms | 2.3 ms | 4.2 ms | 2.1 ms |
| Shards that exceed the emulator's limits by themselves | 0 | 1 | 27 | 1 |

These limits apply to the full-size figures:

- They come from one run.
- The p99 stretch of 1.144 includes the allowance of 0.5 s. Against the ideal time alone, about 16 s, it is about 1.18.
- The consoles ran inside the emulator, not as separate processes. Each had private links, so none competed for an access link.
- A console ran on the machine of its edge routers. Only 0.8% of the bytes crossed between machines.
- 27 of the 247 shards exceeded the [validity limits](../docs/testbed-run.md#valid-runs). The run meets them only over all packets together.

At full size, every 5 s window from 20 s to 145 s exceeded 1.07 Tbit/s, and no PIT entry remained 10 s after the last
fetch. Of the 507 consoles with a stretch above 1.2, 385 ran on three machines that at times lost over half of their CPU time
to other tenants. That run's commit lacks [the changes](cold-restart.md) that shorten recovery in the other three.

## One console, beside other downloaders

Measured with `sudo bench/peers/run --parallel 22`, from process start to exit, with every output compared. Link 1 has
100 Mbit/s and 20 ms, and link 2 has 30 Mbit/s and 60 ms, each with one RTT of buffer. `loss-A-B` is percent per link, in both
directions. rankcast fetches through a cold router, and the others from nginx. curl uses link 1 only. 0 is a run that had
not finished after three times its ideal time plus 20 s.

| Case | Ideal | rankcast | aria2c-bbr | mptcp-bbr | curl-bbr |
|---|---|---|---|---|---|
| 100MB/loss-0-0 | 130.0 Mbit/s | 121.7 (121.6-121.8) | 99.2 (95.6-103.3) | 112.3 (111.6-113.7) | 95.0 (95.0-95.0) |
| 100MB/loss-1-1 | 128.7 Mbit/s | 120.4 (120.3-120.4) | 100.6 (96.2-104.3) | 110.6 (109.1-113.0) | 93.4 (92.7-93.6) |
| 100MB/loss-2-6 | 126.2 Mbit/s | 117.3 (116.9-117.7) | 81.5 (69.6-107.6) | 92.5 (42.0-101.3) | 92.2 (91.6-92.4) |
| 100MB/loss-8-8 | 119.6 Mbit/s | 111.2 (110.6-111.6) | 79.8 (73.7-79.9) | 86.8 (75.1-89.5) | 80.9 (79.6-81.2) |
| 100MB/loss-10-10 | 117.0 Mbit/s | 108.2 (107.3-109.2) | 70.3 (67.4-84.5) | 63.9 (61.4-76.9) | 75.2 (69.8-75.6) |
| 1GB/loss-0-0 | 130.0 Mbit/s | 124.3 (124.3-124.3) | 117.6 (117.0-120.5) | 119.0 (118.6-119.3) | 94.4 (94.3-94.4) |
| 1GB/loss-1-1 | 128.7 Mbit/s | 123.0 (123.0-123.1) | 119.0 (118.2-119.5) | 115.6 (113.9-116.3) | 93.4 (93.2-93.4) |
| 1GB/loss-2-6 | 126.2 Mbit/s | 120.6 (120.4-120.7) | 117.9 (117.3-119.4) | 102.4 (98.9-105.4) | 92.1 (92.0-92.2) |
| 1GB/loss-8-8 | 119.6 Mbit/s | 114.2 (114.2-114.3) | 110.6 (109.8-111.1) | 94.7 (93.8-95.3) | 80.9 (80.7-81.0) |
| 1GB/loss-10-10 | 117.0 Mbit/s | 111.6 (111.5-111.8) | 108.4 (106.5-108.8) | 74.3 (72.4-75.8) | 76.3 (75.6-76.6) |
| burst/loss-2-6 | 126.2 Mbit/s | 117.9 (115.7-118.1) | 90.7 (66.9-98.6) | 73.7 (40.1-99.3) | 85.3 (65.6-90.5) |
| burst/loss-10-10 | 117.0 Mbit/s | 105.9 (102.2-106.6) | 83.1 (61.8-94.2) | 75.1 (51.6-84.5) | 42.9 (0.0-78.5) |
| fault/link-1-fails | 44.6 Mbit/s | 40.4 (39.6-40.5) | 33.0 (31.9-36.9) | 31.2 (29.7-33.1) | 0.0 (0.0-0.0) |
| fault/link-2-fails | 109.6 Mbit/s | 102.0 (101.8-102.0) | 83.0 (77.5-83.9) | 79.0 (68.6-84.2) | 92.1 (87.8-92.5) |
| fault/server-restarts | 95.9 Mbit/s | 89.3 (89.1-89.4) | 54.9 (46.2-58.0) | 64.8 (61.8-68.1) | 72.4 (68.9-72.5) |

- rankcast's median loses no case. Bursts average 8 packets and are counted in packets, so a TCP flow that backs off
  prolongs its own burst; that overstates the lead over curl and MPTCP.
- Faults occur at 3 s, with 2% and 6% loss. The server is down for 2 s.

| Other cases, measured | Result |
|---|---|
| `rankcast-testbed run scenarios/flash-crowd.toml`, one run | Stretch p50 1.01, p99 1.05, max 1.20. Per content byte, 1.045 bytes received and 0.004 sent. p95 queueing delay 25 ms for the median console |
| `rankcast-testbed run scenarios/full-patch.toml`: 6 GB through two tiers over 500 + 150 Mbit/s, one run | Stretch 1.05, client RSS 34 MiB |
| `bench/links/measure_fast_link`: 2.5 Gbit/s, 5% loss, warm router, AVX2 kernel, one CPU, output on disk | 91.6-94.1% of capacity on 0.69-0.72 cores; 0.1.0 has 93.8-94.2% on 0.81-0.84 |

## Without UDP

Measured with `sudo bench/peers/run --cases udp-blocked --runs 7`, on the same two links, which now drop all UDP. The TCP is the
kernel's, with BBR. rankcast's time includes the 0.4 s before it falls back. The machine was overloaded, so the links delivered some
packets over 5 ms late.

| 100 MB, median and range in Mbit/s | Ideal | rankcast | aria2c-bbr |
|---|---|---|---|
| loss-0-0 | 130.0 | 110.7 (109.4-111.4) | 99.7 (97.2-106.3) |
| loss-2-6 | 126.2 | 105.5 (100.2-105.7) | 94.1 (76.6-106.9) |
| loss-10-10 | 117.0 | 88.8 (70.6-92.2) | 76.6 (51.8-99.3) |

| Other cases, measured | Result |
|---|---|
| A whole fetch of 1 kB over two 20 ms links with 2% loss, 20 runs | 0.55 to 0.62 s |
| One client on a veth pair, 500 MB from a warm router, 3 runs | 5.1 to 5.4 Gbit/s per router core; 8.3 to 8.9 over UDP |
| 200 MB on loopback, where `htb` limits TCP to 100 Mbit/s and UDP to 1, 5 and 10 Mbit/s, 3 runs each | 23.9 to 25.9 s, 21.5 to 22.5 s and 21.0 to 21.5 s. TCP alone needs 17 s (calculated) |
| Six clients for 25 s in one `htb` class of 30 Mbit/s for both transports, 1 run | Six TCP probes take 0.3 MB in all, and no client leaves UDP |
| Router RSS with 5,000 connections from one address | 20 KiB each, and 41 KiB more for one that requests and does not read |

## Access links

Simulated with `bench/links/sweep_links.py classes --first-seed 5001`: 30 seeds per class, cold routers, 30 s of content,
and 0.5 to 500 Mbit/s, 2 to 150 ms and 1 to 10% loss unless the class changes them. Triples are p50 / p90 / max.

| link class | stretch p50 / p90 / max | p95 queue, ms | max received per byte | max sent per byte |
|---|---|---|---|---|
| loss-free | 1.033 / 1.043 / 1.050 | 16 / 24 / 43 | 1.054 | 0.0065 |
| random-loss | 1.037 / 1.049 / 1.058 | 16 / 39 / 45 | 1.056 | 0.0067 |
| burst-loss | 1.037 / 1.055 / 1.088 | 17 / 21 / 51 | 1.056 | 0.0083 |
| heavy-loss | 1.049 / 1.070 / 1.094 | 15 / 17 / 53 | 1.055 | 0.0118 |
| gigabit | 1.012 / 1.029 / 1.035 | 2 / 3 / 4 | 1.043 | 0.0026 |
| long-rtt | 1.087 / 1.105 / 1.119 | 31 / 66 / 361 | 1.051 | 0.0078 |
| deep-buffer | 1.032 / 1.046 / 1.053 | 16 / 39 / 172 | 1.061 | 0.0101 |
| shallow-buffer | 1.043 / 1.062 / 1.147 | 8 / 27 / 60 | 1.057 | 0.0077 |
| policer | 1.033 / 1.049 / 1.123 | 0 / 4 / 9 | 1.060 | 0.0119 |
| slow-uplink | 1.043 / 1.124 / 1.194 | 17 / 33 / 53 | 1.056 | 0.0077 |
| jitter | 1.036 / 1.060 / 1.071 | 14 / 66 / 172 | 1.057 | 0.0143 |
| large-jitter | 1.058 / 1.073 / 1.087 | 49 / 155 / 172 | 1.059 | 0.0152 |
| reordering | 1.036 / 1.050 / 1.068 | 16 / 30 / 47 | 1.057 | 0.0087 |
| changing-rate | 1.085 / 1.163 / 1.249 | 18 / 172 / 327 | 1.088 | 0.0103 |
| changing-delay | 1.038 / 1.088 / 1.226 | 13 / 37 / 82 | 1.056 | 0.0104 |
| cross-traffic | 1.039 / 1.047 / 1.051 | 10 / 197 / 197 | 1.055 | 0.0097 |
| combined | 1.041 / 1.074 / 1.178 | 16 / 41 / 120 | 1.055 | 0.0114 |

Weak cases, simulated unless stated:
- A client fills a long, fast path within its [window limit](../docs/fetching.md#paths). Behind cold routers, 2 GB at 1 Gbit/s over a backbone of 300 ms
  and 2% loss has a stretch of 1.11, and 4 GB at 10 Gbit/s and 40 ms has 1.26, or 1.02 when warm (simulated).
- A short fetch on a long path is bound by round trips: 30 MB over 20 to 1,000 Mbit/s and 60 to 300 ms has a p99 stretch of 3.4.
- Redundant handshake packets queue on an uplink under 0.35 Mbit/s. They delay a fetch by 0.13 s at 100 kbit/s, and by
  1.2 s at 20 kbit/s.
- Jitter, a changing rate, and start-up on a link of about 1 Mbit/s exceed 30 ms of queueing.
- A fetch of a few megabytes over lossy paths can send more than 1% of its size: at most 1.1% in `zipf-catalog.toml`.
- Of 340 random pairs of paths, at least four were 7 to 33% slower than their better path alone.
- Behind several router tiers whose links are slower than the console, the stretch is 1.07 at the median and up to 2.2; see
  [the journal](partial-rank.md#cost).

## Loss

Simulated with `bench/links/sweep_links.py loss --first-seed 5001 --seed-count 300`: 10% loss in both directions on two hops,
a 100 Mbit/s, 20 ms access link and a cold router. The least possible slowdown of a large fetch is 1.111.

| bytes | loss | loss-free time, s | slowdown p50 / p90 / max | runs above 2 | mean rank waste |
|---|---|---|---|---|---|
| 1,000 | independent | 0.071 | 1.000 / 1.164 / 1.573 | 0 of 300 | 0.00% |
| 1,000 | bursts of 4 | 0.071 | 1.000 / 1.313 / 1.879 | 0 of 300 | 0.00% |
| 1,000 | bursts of 8 | 0.071 | 1.001 / 1.457 / 8.602 | 3 of 300 | 0.00% |
| 10,000 | independent | 0.075 | 1.403 / 1.539 / 1.742 | 0 of 300 | 0.00% |
| 10,000 | bursts of 4 | 0.075 | 1.214 / 1.516 / 1.950 | 0 of 300 | 0.00% |
| 10,000 | bursts of 8 | 0.075 | 1.166 / 1.607 / 8.555 | 6 of 300 | 0.00% |
| 100,000 | independent | 0.117 | 1.336 / 1.458 / 1.622 | 0 of 300 | 0.08% |
| 100,000 | bursts of 4 | 0.117 | 1.293 / 1.532 / 2.012 | 1 of 300 | 0.03% |
| 100,000 | bursts of 8 | 0.117 | 1.268 / 1.569 / 6.240 | 4 of 300 | 0.05% |
| 1,000,000 | independent | 0.196 | 1.291 / 1.369 / 1.592 | 0 of 300 | 0.19% |
| 1,000,000 | bursts of 4 | 0.196 | 1.277 / 1.442 / 1.829 | 0 of 300 | 0.07% |
| 1,000,000 | bursts of 8 | 0.196 | 1.279 / 1.459 / 4.270 | 1 of 300 | 0.06% |
| 3,000,000 | independent | 0.362 | 1.204 / 1.237 / 1.308 | 0 of 300 | 0.18% |
| 3,000,000 | bursts of 4 | 0.362 | 1.197 / 1.282 / 1.450 | 0 of 300 | 0.11% |
| 3,000,000 | bursts of 8 | 0.362 | 1.192 / 1.307 / 2.825 | 2 of 300 | 0.07% |
| 10,000,000 | independent | 0.955 | 1.143 / 1.158 / 1.178 | 0 of 300 | 0.18% |
| 10,000,000 | bursts of 4 | 0.955 | 1.143 / 1.175 / 1.252 | 0 of 300 | 0.13% |
| 10,000,000 | bursts of 8 | 0.955 | 1.147 / 1.200 / 1.818 | 0 of 300 | 0.09% |
| 50,000,000 | independent | 4.292 | 1.116 / 1.119 / 1.124 | 0 of 300 | 0.11% |
| 50,000,000 | bursts of 4 | 4.292 | 1.117 / 1.125 / 1.137 | 0 of 300 | 0.09% |
| 50,000,000 | bursts of 8 | 4.292 | 1.126 / 1.145 / 1.288 | 0 of 300 | 0.08% |
| 1,000,000,000 | independent | 83.607 | 1.112 / 1.112 / 1.112 | 0 of 3 | 0.02% |
| 1,000,000,000 | bursts of 4 | 83.607 | 1.112 / 1.112 / 1.112 | 0 of 3 | 0.01% |
| 1,000,000,000 | bursts of 8 | 83.607 | 1.121 / 1.126 / 1.126 | 0 of 3 | 0.01% |

With `--hops 3` (50 Mbit/s and 20 ms each), 9 of 4,500 runs of up to 3 MB exceeded 2 (worst 10.5), and none from 10 MB.
Measured over three such hops (`--back-end run --first-seed 3001`), 100 KB exceeded 2 in none of 300 runs (worst 1.90). The
emulator lagged in 15 of those runs and their 100 baselines.

`sweep_links.py long-paths --paths N --first-seed 7001 --seed-count 100` gives these slowdowns (p50 / p90 / max) at 10% independent loss on
the access links and on a 40 ms backbone. Each path has its own cold router.

| Paths | Mbit/s | RTT, ms | 1 MB | 2.5 MB | 6 MB | 9 MB | 13 MB | 25 MB |
|---|---|---|---|---|---|---|---|---|
| 1 | 20 | 20 | 1.22 / 1.26 / 1.31 | 1.16 / 1.18 / 1.19 | 1.13 / 1.14 / 1.14 | 1.13 / 1.13 / 1.14 | 1.12 / 1.13 / 1.13 | 1.12 / 1.12 / 1.12 |
| 1 | 20 | 150 | 1.31 / 1.41 / 1.46 | 1.24 / 1.30 / 1.36 | 1.18 / 1.22 / 1.26 | 1.16 / 1.19 / 1.20 | 1.15 / 1.17 / 1.18 | 1.13 / 1.13 / 1.15 |
| 1 | 20 | 300 | 1.38 / 1.52 / 1.56 | 1.30 / 1.41 / 1.70 | 1.23 / 1.28 / 1.30 | 1.20 / 1.25 / 1.32 | 1.18 / 1.22 / 1.22 | 1.15 / 1.17 / 1.18 |
| 1 | 200 | 20 | 1.48 / 1.55 / 1.64 | 1.40 / 1.45 / 1.54 | 1.34 / 1.38 / 1.42 | 1.26 / 1.30 / 1.34 | 1.23 / 1.26 / 1.30 | 1.18 / 1.20 / 1.23 |
| 1 | 200 | 150 | 1.41 / 1.55 / 1.60 | 1.39 / 1.45 / 1.57 | 1.39 / 1.41 / 1.55 | 1.35 / 1.38 / 1.44 | 1.31 / 1.34 / 1.38 | 1.26 / 1.28 / 1.34 |
| 1 | 200 | 300 | 1.43 / 1.57 / 1.61 | 1.49 / 1.52 / 1.56 | 1.46 / 1.48 / 1.72 | 1.44 / 1.46 / 1.58 | 1.40 / 1.42 / 1.64 | 1.33 / 1.35 / 1.46 |
| 1 | 1000 | 20 | 1.54 / 1.62 / 1.71 | 1.54 / 1.61 / 1.78 | 1.42 / 1.51 / 1.63 | 1.50 / 1.55 / 1.64 | 1.48 / 1.52 / 1.58 | 1.44 / 1.48 / 1.53 |
| 1 | 1000 | 150 | 1.42 / 1.56 / 1.75 | 1.39 / 1.47 / 1.49 | 1.48 / 1.50 / 1.59 | 1.46 / 1.48 / 1.52 | 1.38 / 1.43 / 1.47 | 1.38 / 1.41 / 1.47 |
| 1 | 1000 | 300 | 1.47 / 1.57 / 1.80 | 1.49 / 1.53 / 1.60 | 1.47 / 1.50 / 1.62 | 1.46 / 1.49 / 1.51 | 1.44 / 1.47 / 1.58 | 1.42 / 1.43 / 1.55 |
| 2 | 20 | 20 | 1.19 / 1.24 / 1.29 | 1.20 / 1.23 / 1.35 | 1.15 / 1.19 / 1.27 | 1.15 / 1.16 / 1.29 | 1.14 / 1.15 / 1.21 | 1.12 / 1.13 / 1.14 |
| 2 | 20 | 150 | 1.35 / 1.47 / 1.54 | 1.34 / 1.44 / 1.54 | 1.24 / 1.30 / 1.34 | 1.20 / 1.25 / 1.28 | 1.19 / 1.22 / 1.27 | 1.15 / 1.17 / 1.18 |
| 2 | 20 | 300 | 1.40 / 1.52 / 1.59 | 1.40 / 1.49 / 1.58 | 1.32 / 1.38 / 1.42 | 1.27 / 1.33 / 1.37 | 1.24 / 1.29 / 1.31 | 1.20 / 1.22 / 1.26 |
| 2 | 200 | 20 | 1.31 / 1.40 / 1.51 | 1.47 / 1.54 / 1.64 | 1.46 / 1.60 / 1.67 | 1.29 / 1.35 / 1.59 | 1.37 / 1.42 / 1.55 | 1.28 / 1.33 / 1.41 |
| 2 | 200 | 150 | 1.38 / 1.54 / 1.55 | 1.50 / 1.55 / 1.66 | 1.44 / 1.47 / 1.57 | 1.43 / 1.51 / 1.68 | 1.42 / 1.48 / 1.67 | 1.38 / 1.43 / 1.51 |
| 2 | 200 | 300 | 1.38 / 1.51 / 1.60 | 1.52 / 1.55 / 1.71 | 1.45 / 1.49 / 1.62 | 1.47 / 1.49 / 1.55 | 1.46 / 1.51 / 1.72 | 1.46 / 1.57 / 1.65 |
| 2 | 1000 | 20 | 1.33 / 1.40 / 1.50 | 1.54 / 1.63 / 1.74 | 1.59 / 1.65 / 1.74 | 1.52 / 1.60 / 1.67 | 1.49 / 1.56 / 1.64 | 1.53 / 1.73 / 1.88 |
| 2 | 1000 | 150 | 1.39 / 1.53 / 1.55 | 1.50 / 1.54 / 1.58 | 1.46 / 1.48 / 1.49 | 1.45 / 1.47 / 1.60 | 1.46 / 1.49 / 1.61 | 1.39 / 1.42 / 1.53 |
| 2 | 1000 | 300 | 1.40 / 1.52 / 1.57 | 1.51 / 1.56 / 1.70 | 1.46 / 1.49 / 1.57 | 1.49 / 1.50 / 1.64 | 1.48 / 1.50 / 1.61 | 1.46 / 1.48 / 1.59 |

`sweep_links.py random-paths --first-seed 90001 --seed-count 2000` also varies the backbone from 2 to 300 ms, the number of hops, and the size up to
100 MB. Its slowdowns are 1.29 / 1.54 / 1.84.

## Router

Measured with `bench/router/run`, on loopback with MTU 1500 and an otherwise idle machine. Clients decode and verify unless
stated. Router CPU includes system time.

| Case | Gbit/s per router core | [Baseline commit](baseline.md) |
|---|---|---|
| Warm cache, unshaped clients | 17.2 (15.1-17.5) | 17.5 (16.7-19.4) |
| nginx, HTTPS | 6.0 (5.6-6.4) | |
| nginx, HTTP | 20.7 (20.1-21.7) | |
| `roofline_benchmark`: uncoded slices from memory, 32 per system call | 19.6 (18.6-21.3) | |
| 2,000 paced faces of 5 to 50 Mbit/s with 1 to 8% loss, in 6 GB. They get 82 to 94% of their capacity, against 96% unloaded | 4.5 (4.0-4.7); the goal is 6 | 4.3 (4.0-4.3) |
| Cold: receive, decode, verify, serve | 4.3 (4.2-4.5) | 2.8 (2.8-2.9) |
| Offered load of 1.8 / 6 times the capacity | 8.1 / 8.3, Jain index 0.999 | 9.1 / 6.7 |

A second 32-core AMD EPYC virtual machine is faster. Its last three rows ran on 12 cores while the others were busy.

| Case on the second machine | Gbit/s per router core |
|---|---|
| The 2,000 paced faces, at 95 to 96% of their capacity | 7.0 (6.5-7.2) |
| 500 faces of 3 to 13 Mbit/s | 3.7 (3.7-3.9) |
| Disk tier on a virtual ext4 disk, 512 MiB of memory for 6 GB | 5.4 (4.3-5.5); 16.3 in total |
| The same with 250 paced faces and 1 GiB | 4.5 (3.9-4.8) |

| Case | Result |
|---|---|
| 8 workers against 1, clients on the same machine that check only checksums | 95.1 against 18.4 Gbit/s: 5.2 times, and 5.8 on one generation; the goal is 6. On the second machine both are 6.5, and the roofline program scales by 6.3 |
| 330 paced faces of 5 to 50 Mbit/s on one worker of an 8-core virtual machine, 6 runs | 94.4 to 95.6% of their capacity, at 6.8 to 7.8 Gbit/s per core |
| 10,000 faces request one cold generation | One upstream fetch, all served, under 5.5 KiB per face and 0.01% rank waste |
| Peak RSS with `--cache-size 512MiB` | 518-526 MiB |
| Peak RSS when a large object displaces small ones: `bench/router/measure_mixed_sizes.py 120000 600000000` | 1.10 times a cache of 256 MiB; 1.20 when small ones follow again (one run) |
| `scenarios/merge.toml`: 100 clients behind one cold router | 1.059 copies enter the router |

Decoding, per core (`codec_benchmark`): 82 Gbit/s with 5% coded slices and 9.2 with all coded on AVX2; 162 and 27 with GFNI
on another machine. [The journal](cache-eviction.md) compares eviction policies.

## Wire version 2, beside release 0.1.0

Simulated. The bytes are IP bytes per content byte in `scenarios/example.toml`, as the mean of seeds 1 to 3.

| | 0.1.0 | Version 2 |
|---|---|---|
| Fetch of 1,000 bytes at an RTT of 100 ms | 301.9 ms | 301.9 ms |
| Sent by routers and origins | 1.1637 | 1.1640 |
| Sent by consoles | 0.0032 | 0.0037 |

A second fetch of 200 kB on an open connection takes 166 ms instead of 237 ms, at 20 Mbit/s and 40 ms (simulated).

Measured with `bench/router/measure_router.py --size-bytes 2000000000` and `rankcast-testbed run`, in three or four alternating runs on a
32-core AMD EPYC virtual machine whose host had other tenants. The two scenarios ran side by side. The figures are Gbit/s per router core.

| Case | 0.1.0 | Version 2 |
|---|---|---|
| `warm` | 17.9 (15.6-18.9) | 19.2 (16.3-19.6) |
| `cold` | 4.3 (4.3-4.5) | 4.6 (4.5-4.8) |
| `cold-evicting` | 4.5 (4.4-4.5) | 4.9 (4.6-5.1) |
| `cold-8`: 8 workers, in total Gbit/s | 5.3 (5.0-5.4) | 8.1 (6.8-8.3) |
| `paced-250`: 250 faces of 5 to 50 Mbit/s on one worker | 7.1 (6.2-8.5) | 7.2 (7.0-7.9) |
| `paced-250-no-offload`: two workers, and the kernel segments in software | 3.1 (2.9-3.4) | 3.2 (3.0-3.5) |
| `paced-slow`: 2,000 faces of 3 to 13 Mbit/s | 3.3 (3.2-3.8) | 3.6 (3.2-4.2) |
| `paced`: 2,000 faces of 5 to 50 Mbit/s | 4.3 (4.0-4.7) | 3.9 (3.6-4.2) |
| `zipf-catalog.toml` | 0.99 (0.96-1.16) | 1.05 (1.04-1.09) |
| `slow-consoles.toml` | 0.91 (0.86-1.05) | 0.91 (0.85-0.92) |

`warm` and `paced-slow` predate the later [timers](wake-ups.md). In `paced`, the load threads are saturated, and the faces get
87% of their links with 0.1.0 and 80% now. The likely cause of its loss is the shorter bursts of congestion control.

## Coding and merging, beside their baselines

Simulated with `bench/baselines/compare_baselines.py`, worst of 3 seeds.

| Stretch / rank waste | unmixed_forwarding | counter_rule | full_rank_only | uncoded_multipath | rankcast |
|---|---|---|---|---|---|
| Shared parent, 2 paths | 1.67 / 36.98% | 1.69 / 37.63% | 1.03 / 0.09% | 1.05 / 0.01% | 1.03 / 0.09% |
| Shared parent, 4 paths | 3.43 / 66.40% | 3.30 / 65.31% | 1.03 / 0.12% | 1.04 / 0.00% | 1.03 / 0.12% |
| The same, origins are the bottleneck | 1.51 / 48.02% | 1.38 / 45.96% | 2.08 / 0.09% | 1.06 / 0.01% | 1.05 / 0.05% |
| The same, one link fails | 2.74 / 58.54% | 2.69 / 58.37% | 1.04 / 0.12% | 1.06 / 0.01% | 1.04 / 0.12% |
| 4 paths of 2 to 100 Mbit/s | 2.31 / 44.85% | 2.14 / 43.79% | 1.03 / 0.12% | 1.07 / 0.01% | 1.03 / 0.12% |
| The same, 5 MB | 1.52 / 39.34% | 3.67 / 45.50% | 0.94 / 0.21% | 1.62 / 0.02% | 0.94 / 0.21% |
| Butterfly | 1.47 / 23.95% | 1.47 / 23.15% | 2.07 / 0.00% | 2.03 / 0.00% | 1.08 / 0.02% |
| Butterfly, 5% loss, uneven delays | 1.47 / 23.91% | 1.47 / 23.59% | 2.08 / 0.11% | 2.55 / 0.01% | 1.14 / 0.11% |

On trees, coding gains almost nothing over uncoded disjoint ranges. It gains a factor of 2 where two clients share a
bottleneck but have different side paths, as in the butterfly. Measured, four paths under one parent waste 0.10 to 0.12%.

With the upstream paused for 10 s (simulated):

| Peak PIT entries / client packets per second, steady / paused / stretch / rank waste | per_request_timers | rankcast |
|---|---|---|
| 3 consoles | 38666 / 2210 / 40273 / 1.09 / 0.10% | 9 / 100 / 93 / 1.02 / 0.09% |
| 30 consoles | 347383 / 2205 / 36713 / 1.09 / 0.11% | 9 / 100 / 97 / 1.02 / 0.10% |

The baseline paces new requests at the link rate and repeats each after 500 ms, so its storm grows with its window.

## Testbed

| Case | Result |
|---|---|
| `run scenarios/emulator-capacity.toml`, measured | 42.6 Gbit/s with a p99 lag of 2.8-3.2 ms in 3 runs. A fourth was invalid (13.6 ms) at 13% steal time; shorter runs were invalid from about 3.5% |
| `run scenarios/emulator-clients.toml`: 6,000 simultaneous clients, measured | p99 lag 2.1-4.5 ms in 4 runs. A fifth was invalid (5.8 ms) at 13% steal time |
| `scenarios/example.toml`, stretch p50 / p99, one run each | 1.023 / 1.046 measured, 1.022 / 1.035 simulated |
| `simulate scenarios/cilverne.toml --threads 10`: 80,000 consoles, 128 MB, one run on a busy machine | 24.3 min, 11,560 CPU s, 3.4 GiB. Stretch p99 1.017, rank waste 0.11%, `recovery_time_s` p99 0.40. Extrapolated: about 400 MB in 30 min on 32 idle cores |

## Routing

Simulated with `routing_benchmark --routers N`: 4 origins, three tiers, 10 names, 20 ms and 1% loss per link, one seed.
Traffic includes liveness probes.

| Routers | 6 | 60 | 600 | 6,000 |
|---|---|---|---|---|
| All routes after a cold start, s | 0.11 | 0.13 | 0.13 | 0.14 |
| ... after a publish | 0.04 | 0.04 | 0.04 | 0.06 |
| ... after 10% of routers restart | 0.09 | 0.09 | 0.29 | 0.34 |
| ... after an origin stops | 0.37 | 0.37 | 0.39 | 0.50 |
| Idle traffic, mean / busiest node, kB/s | 1.6 / 3.1 | 2.1 / 11 | 2.2 / 12 | 2.3 / 31 |
| First second of a cold start, mean / busiest, kB | 63 / 221 | 63 / 416 | 59 / 1,075 | 61 / 1,521 |
| Heap per node, with faces and simulated links, kB | 148 | 117 | 109 | 106 |

With `--ring-size 8`, which links the edges in peer groups, 6,000 routers converge within 0.36 s after each event.

The first limit at ten times the size is the catalog, which every router holds in full. 10,000 names cost each router
20 MB and load in 14 s; 100,000 cost 125 MB and 129 s in version 0.1.0. A requested name has its routes within 0.14 s in both cases. With 10,000
names, one origin restart sends 5.9 MB to each router, or 36 GB to 6,000 (extrapolated). Checking the origins' signatures on such a catalog takes a router 4 s of CPU time (extrapolated).

### Revocation

| Network: 4 origins and 600 routers in three tiers, with two parents each | Time until every router has the revocation |
|---|---|
| Real processes on one loopback at a load average of 130, from the start of `rankcast revoke`, three runs | 0.18, 0.35 and 0.89 s |
| Simulated by `NodeRevocationTest`, with 40 ms and 8% burst loss per link, one seed | 0.11 s |

## Shared links, beside kernel TCP

This section shows the controller of release `3e2d03f`. Measured with `sudo bench/contention/run --seeds 31 32 33` (to 35 for 120 consoles) on 8-core virtual machines. In the first table, consoles with RTTs of
10 to 150 ms and 0 to 10% loss arrive within 10 s behind a kernel `tbf`, and fetch 40 s of its rate in total. TCP is nginx with BBR.
*Excess* is the slowest console's time beyond its fair time, with no allowance for headers or start-up. A `!` marks
cells in which the machine delivered over 1% of the packets over 5 ms late.

| Consoles x Mbit/s / shared Mbit/s / buffer, ms | Excess, % | TCP's excess, % | Drops, %: rankcast / TCP | Bytes sent per content byte: rankcast / TCP |
|---|---|---|---|---|
| 2 x 100 / 100 / 20 | 11 (9-17)! | 32 (11-59) | 0.9 / 3.3 | 1.09 / 1.11 |
| 2 x 100 / 100 / 200 | 9 (9-9) | 27 (10-27) | 0.0 / 0.0 | 1.08 / 1.07 |
| 20 x 12 / 200 / 20 | 11 (9-12) | 47 (38-116) | 0.0 / 4.2 | 1.08 / 1.13 |
| 20 x 12 / 200 / 200 | 9 (8-13) | 47 (32-52) | 0.0 / 0.0 | 1.08 / 1.08 |
| 20 x 100 / 500 / 20 | 19 (11-24) | 63 (50-76) | 0.0 / 3.2 | 1.10 / 1.12 |
| 20 x 100 / 500 / 200 | 17 (13-20)! | 52 (46-79)! | 0.0 / 0.2 | 1.08 / 1.08 |
| 100 x 40 / 100 / 20 | 16 (10-54) | 165 (92-208) | 0.5 / 12.7 | 1.11 / 1.25 |
| 100 x 40 / 100 / 200 | 50 (10-110) | 146 (61-268) | 0.0 / 8.9 | 1.10 / 1.20 |
| 120 x 100 / 300 / 20 | 87 (81-188) | 267 (193-313) | 0.1 / 9.7 | 1.10 / 1.21 |
| 120 x 100 / 300 / 200 | 184 (53-284) | 116 (80-206) | 0.0 / 6.8 | 1.10 / 1.17 |

The median excess is at most half of TCP's in all rows but the last. With 120 consoles, the slowest are the first arrivals on long
paths, whose fair time is a few seconds. The median console's excess there is 8 to 15%. The excess in those two rows and at 20 x 100 / 500 / 20
is from seeds 41 to 43, without a record of late packets. All other cells of this section's tables precede the present
[crowd membership](crowd-membership.md). With it, 54 of 56 runs of the second table gave 29 to 69%. The other two, at 300 Mbit/s, gave 6%
beside CUBIC in the 200 ms FIFO and 20% beside BBR under CoDel. The 120 fetches of the third table took at most 1.10 (1.02-1.17) times their fair time, with at
most 1% of repairs.

The second table has rankcast's share, in percent, of a link with a 30 ms RTT on which one TCP flow has started first.

| Fetches | FIFO, 30 ms | FIFO, 200 ms | CoDel | PIE |
|---|---|---|---|---|
| 1 beside CUBIC, 10 Mbit/s | 48 (45-50) | 44 (43-44) | 60 (60-61) | 43 (42-44) |
| 1 beside CUBIC, 30 Mbit/s | 36 (35-42) | 40 (40-43) | 53 (52-54) | 34 (32-35) |
| 1 beside CUBIC, 100 Mbit/s | 33 (33-40) | 42 (40-44) | 50 (48-54) | 36 (36-43) |
| 1 beside CUBIC, 300 Mbit/s | 39 (33-43) | 26 (22-29) | 49 (46-54) | 45 (40-45) |
| 8 beside CUBIC, 100 Mbit/s | 55 (53-60) | 46 (45-46) | 65 (61-67) | 54 (52-58) |
| 1 beside BBR, 10 Mbit/s | 41 (41-43) | 44 (43-45) | 38 (38-41) | 35 (35-41) |
| 1 beside BBR, 30 Mbit/s | 43 (42-43) | 43 (42-44) | 38 (35-41) | 36 (34-36) |
| 1 beside BBR, 100 Mbit/s | 44 (43-46) | 41 (39-44) | 42 (37-42) | 35 (35-40) |
| 1 beside BBR, 300 Mbit/s | 46 (38-47) | 33 (28-35) | 27 (25-37) | 43 (41-44) |
| 8 beside BBR, 100 Mbit/s | 50 (48-52) | 43 (42-48) | 48 (45-48) | 44 (43-45) |

Between separate virtual machines, measured on three pairs over a rate-limited tunnel with a 30 ms RTT. The tunnel uses the machines'
own cores, whose speed varies.

| Case | rankcast | Version 0.1.0 | nginx with BBR |
|---|---|---|---|
| 120 fetches of 12.5 MB start within 2 s behind 300 Mbit/s: slices sent per slice needed | 1.010 (1.004-1.011) | 5.6 (5.3-6.1) | |
| ... the slowest one's time / its fair time | 1.17 (1.16-1.33) | 1.31 (1.23-1.37) | 1.08 (1.08-1.08) |
| Share of 100 Mbit/s beside BBR, % | 33 (29-40) | 44 (42-52) | |
| Share of 100 Mbit/s beside CUBIC, % | 31 (29-34) | 54 (37-70) | |
| Share of 8 fetches beside BBR, % | 45 (42-47) | | |
| 100 MB alone over 100 Mbit/s, Mbit/s | 93.0 (92.2-93.6) | 92.9 (91.6-93.1) | 94.2 (94.1-94.3) |
| ... with 8% loss in each direction | 92.2 (91.2-92.8) | 92.6 (92.5-93.3) | 86.0 (72.0-86.5) |

## Slow ports and minorities, after the new endpoint selector

Simulated with seeds from 5001, after `3e2d03f`. `bench/links/sweep_sharing.py --suites slow-port minority` has up to 100 consoles:

| Figure | Goal | Result |
|---|---|---|
| Drops of a port that falls to a twentieth, from 2 s later | 5% | A median of 0.6%; 7 of 24 seeds miss the goal, with up to 36% |
| Time until the restored port carries its share | 10 s | 0.5 to 6 s |
| Shares of a congested link for a console with four routers | 0.8 to 1.2 | 0.93 to 1.32, with a mean of 1.07; 11 of 12 seeds meet the goal |
