# Measuring routers that serve everything at once

**Problem.** The congestion controller of `3e2d03f` passed sweeps that vary one parameter of one bottleneck, and failed on routers with several
kinds of consoles. No scenario could offset a clock, add a TCP flow, or put consoles of different groups on one link.
[testbed-shared-links.md](../docs/testbed-shared-links.md#sweeping-mixed-routers) describes the sweep that resulted.

## Baseline: the controller of `3e2d03f`

Simulated with `bench/links/sweep_sharing.py --first-seed 5001`: 48 seeds with the default limits, and for "large" 24 seeds with
`--max-consoles 4000 --max-mbps 2000`. `private` compares with 0.1.0. No fetch in `mixed` failed.

| Suite | Figure | Goal | Min | Median | Max | Seeds that miss |
|---|---|---|---|---|---|---|
| `mixed` | p50 | 0 to 1.1 | 1.03 | 1.067 | 1.24 | 9 of 48 |
| `mixed` | p99 | 0 to 1.25 | 1.062 | 1.214 | 1.991 | 22 of 48 |
| `mixed` | sent / required | 0 to 1.02 | 0.9994 | 1.052 | 1.237 | 32 of 48 |
| `mixed`, large | p50 | 0 to 1.1 | 0.9547 | 1.077 | 1.21 | 6 of 24 |
| `mixed`, large | p99 | 0 to 1.25 | 1.074 | 1.395 | 2.111 | 15 of 24 |
| `mixed`, large | sent / required | 0 to 1.02 | 1.001 | 1.047 | 2.192 | 17 of 24 |
| `isolation` | mean slowdown | 0 to 1.02 | 0.8772 | 1.009 | 1.348 | 13 of 48 |
| `competition` | shares per console | 0.5 to 2 | 0.03406 | 0.7873 | 6.574 | 12 of 48 |
| `competition` | shares per TCP flow | 0.5 to 2 | 0.5503 | 1.338 | 39.86 | 14 of 48 |
| `minority` | shares with four routers | 0.8 to 1.2 | 0.8022 | 1.455 | 3.243 | 16 of 24 |
| `minority` | shares over TCP | 0.8 to 1.2 | 0.9661 | 4.079 | 7.183 | 22 of 24 |
| `slow-port` | drops of the slow port | 0 to 0.05 | 0 | 0.4655 | 0.9099 | 45 of 48 |
| `slow-port` | drops of the others | 0 to 0.05 | 0 | 0 | 0.04123 | 0 of 48 |
| `slow-port` | recovery, s | 0 to 10 | 0 | 0 | 1.5 | 0 of 48 |
| `stalls` | drops | 0 to 0.05 | 0 | 0 | 0.03665 | 0 of 48 |
| `private` | mean slowdown | 0 to 1.01 | 0.9968 | 1.001 | 1.011 | 1 of 48 |

Over all fetches, `fair_stretch` has a p50 of 1.076 and a p99 of 1.636, or 1.120 and 1.595 in the large seeds.

| Class | Fetches | p95 | Fetches, large | p95, large |
|---|---|---|---|---|
| all | 1492 | 1.391 | 11244 | 1.378 |
| below-share | 29 | 1.434 | 65 | 1.405 |
| carrier-nat | 242 | 1.223 | 3755 | 1.339 |
| fibre | 27 | 1.620 | 12 | 2.324 |
| full-port | 165 | 1.708 | 860 | 1.501 |
| private | 115 | 1.241 | 612 | 1.466 |
| private-policer | 124 | 1.260 | 534 | 1.192 |
| several-routers | 578 | 1.320 | 4281 | 1.381 |
| shared-codel | 76 | 1.430 | 795 | 1.280 |
| shared-fifo | 172 | 1.551 | 701 | 1.531 |
| shared-fq_codel | 99 | 1.271 | 790 | 1.197 |
| shared-pie | 54 | 1.478 | 336 | 1.275 |
| shared-policer | 168 | 1.457 | 2212 | 1.411 |
| tcp | 156 | 1.133 | 894 | 1.129 |
| two-links | 230 | 1.658 | 538 | 1.252 |

Two suites do not separate this controller from a good one: it already passes `stalls`, and `private` has too few consoles at the default limits
to show its loss with thousands of slow ones. The two runs of an `isolation` seed have different loss samples, so single seeds have noise.

## Beside the kernel's TCP

Measured with `bench/contention/run --cases 'share|minority' --seeds 1 --parallel 4` on a busy machine, one run each: 100 Mbit/s, 30 ms, and a FIFO of 60 ms.
Figures are percent of an equal share per flow. A ! marks a run in which over 1% of the packets were over 5 ms late. The kernel had no `codel` or `pie`
module, so those queues are the testbed's. The simulated columns have the same links, with the flows of `tcp_flow_count`.

| Case | Console | TCP flow | Console, simulated | TCP flow, simulated | BBR in place of a console | CUBIC flow beside BBR |
|---|---|---|---|---|---|---|
| 1-beside-1-cubic/fifo | 84 | 116 | 93 | 107 | 106 | 93 |
| 1-beside-20-cubic/fifo | 885 | 61 | 929 | 59 | 795 | 65 |
| 10-beside-5-cubic/fifo | 84 | 131 | 76 | 148 | 116! | 65! |
| 100-beside-1-cubic/fifo | 51! | 4993! | 46 | 5466 | 101! | 23! |
| 100-beside-20-cubic/fifo | 66! | 268! | 53 | 337 | 117! | 18! |
| 1-beside-1-cubic/codel | 126 | 72 | 99 | 100 | 188 | 8 |
| 1-beside-20-cubic/codel | 1320 | 39 | 1308 | 40 | 1677 | 20 |
| 10-beside-5-cubic/codel | 114 | 71 | 84 | 132 | 144 | 8 |
| 100-beside-1-cubic/codel | 95! | 463! | 93 | 774 | 99! | 39! |
| 100-beside-20-cubic/codel | 79! | 199! | 71 | 245 | 113! | 34! |
| 1-beside-1-cubic/pie | 104 | 96 | 94 | 106 | 190 | 8 |
| 1-beside-20-cubic/pie | 1020 | 54 | 945 | 58 | 1586 | 24 |
| 10-beside-5-cubic/pie | 89 | 122 | 75 | 151 | 144 | 8 |
| 100-beside-1-cubic/pie | 63 | 3802 | 59 | 4187 | 100! | 32! |
| 100-beside-20-cubic/pie | 70 | 251 | 69 | 254 | 112 | 39 |
| 1-beside-1-bbr/fifo | 88 | 111 | 86 | 113 |  |  |
| 1-beside-20-bbr/fifo | 172 | 96 | 853 | 62 |  |  |
| 10-beside-5-bbr/fifo | 59 | 180 | 72 | 155 |  |  |
| 100-beside-1-bbr/fifo | 44 | 5565 | 45 | 5471 |  |  |
| 100-beside-20-bbr/fifo | 45 | 374 | 56 | 316 |  |  |
| 1-beside-1-bbr/codel | 74 | 124 | 86 | 113 |  |  |
| 1-beside-20-bbr/codel | 692! | 70! | 804 | 65 |  |  |
| 10-beside-5-bbr/codel | 57 | 185 | 71 | 156 |  |  |
| 100-beside-1-bbr/codel | 66 | 3377 | 50 | 5051 |  |  |
| 100-beside-20-bbr/codel | 44! | 379! | 59 | 302 |  |  |
| 1-beside-1-bbr/pie | 64 | 133 | 76 | 121 |  |  |
| 1-beside-20-bbr/pie | 637 | 73 | 296 | 89 |  |  |
| 10-beside-5-bbr/pie | 65 | 169 | 69 | 159 |  |  |
| 100-beside-1-bbr/pie | 33 | 6502 | 25 | 7447 |  |  |
| 100-beside-20-bbr/pie | 12 | 537 | 16 | 520 |  |  |

| Minority | FIFO | CoDel |
|---|---|---|
| 1-tcp-among-3 | 209 | 214 |
| 1-tcp-among-29 | 1455 | 1395 |
| 6-tcp-among-24 | 365 | 346 |
| 1-four-routers-among-3 | 226 | 130 |
| 1-four-routers-among-29 | 196 | 120 |
| 6-four-routers-among-24 | 169 | 134 |

The model of CUBIC gives each side within a factor of 1.4 of its share beside the kernel's in 13 of 15 cases, and 1.9 in the others. The model of BBR deviates more: beside 20
flows, one console gets 5 times as much as beside the kernel's in a FIFO, and half as much under PIE. The cause is unknown. Linux adds to BBR's
window for aggregated acknowledgements, and the model does not. Confirm results beside BBR on real processes.

## Choices

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where the TCP flows run | Inside `QueuedLink`, so that both back ends and all shards have them | Kernel flows need root for a TUN device, and cannot run in virtual time. The model of the consoles' TCP has no CUBIC and no RTT probe |
| When they run | From 2 s before the link's next packet | Always: a link without a fetch would cost as much as a busy one |
| The wall clock of a real process | A preloaded library inside the testbed's program | libfaketime leaves the kernel's receive timestamps unchanged, so a node would take the offset for a wait in its socket |
| Trees without payload bytes | The client's output gets the real bytes of each generation that has arrived | Fetching the tree as a plain file would hide the limits of the tree reader |
| The share of a minority | Rates in a run that ends before any fetch does | Completion times: a console with half a share catches up once the others finish |

The first CUBIC model grew its window during loss recovery. It reached 4.6 Mbit/s at 1% loss and 40 ms, where Reno's response function gives 3.7.
The first minority case on real processes reported 0% for a console over TCP, which had finished its file before the measurement. Consoles now repeat their fetch.

## Checks of the instruments

- **Fair time.** A separate progressive-filling program, with one constraint per subset of the ports, computed the fair times of 548 fetches in 40
  mixed seeds. They had constant link rates, faults on routers only, and at most 40 consoles. The largest difference was 0.009%.
- **Both back ends.** Seeds 2 and 3 of `mixed` have a p99 `fair_stretch` of 1.42 and 1.24 on real processes, and 1.35 and 1.26 simulated. In those seeds
  of `competition`, a console has 0.73 and 1.47 shares on real processes, and 0.72 and 1.37 simulated.

## The simulator's speed

The TCP model visited every connection of a router at each poll. With a schedule, 1,000 consoles without UDP take 14, 17 and 18 s of CPU time instead
of 27, 31 and 22 s (measured in pairs on a busy machine), with the same trace. Otherwise the profiles of three mixed scenarios are flat: apart from the
consumer's `has_waiting_request` and the heap of a link's arrivals, with 10% in one scenario each, no function has over about 5%.

## The populations of the sweeps

bench/links/sweep_sharing.py --suites mixed isolation --first-seed 1001 --seed-count 24

Each seed is a population of consoles on one to four routers. Router clocks are up to 10 s apart, and every second one is stepped during
the run. The script needs only Python's standard library. It prints each seed's figures, and then each goal beside the range over the seeds.

| `--suites` | Population | Figures |
|---|---|---|
| `mixed` | 3 to 1,000 consoles per router, of two to eight kinds: private links from 0.3 Mbit/s to 1 Gbit/s, private and shared policers, shared links with any queue, carrier NAT, no UDP, two links. They have 1 to 8% loss and list up to four routers. Some seeds have full ports or faults | `fair_stretch` per class, over fetches with a fair time of at least 20 s; bytes sent / what headers and random loss require; drops; queueing delay |
| `isolation` | A few consoles, beside such a mixture and alone | The ratio of their times |
| `competition` | 1 to 100 consoles and 1 to 20 CUBIC or BBR flows under FIFO, CoDel or PIE | Each side's mean rate / an equal share per flow |
| `minority` | One link on which up to a fifth of the consoles have no UDP, or four routers | Their rate / the mean rate |
| `slow-port` | Full ports, of which one has a twentieth of its rate for 15 s | Drops from 2 s later; the time until the restored port carries 90% of the mean |
| `stalls` | Full ports, and routers or consoles that pause for 25 ms at a time | Drops and utilization |
| `private` | One class of private links | Time / the time with the program `--reference`, which may be that of 0.1.0 |

`--max-consoles` (100) and `--max-mbps` (300) limit each scenario, and a seed's population depends on both. With these defaults, most seeds
take 1 to 5 s of one core. `--write-scenarios DIRECTORY` writes the scenario files instead of running them, and `--back-end run --jobs 1`
uses real processes.

bench/links/sweep_contention.py --first-seed 1001 --seed-count 20

The script generates seeded crowds of 2 to 1,000 consoles behind a bottleneck of up to 1 Gbit/s, with content for 30 s at
an equal share (90 s in `small-shares`), RTTs of 10 to 150 ms and up to 10% loss. It prints each goal beside the median and
the worst value over the seeds. `--back-end run --jobs 1` uses real processes, and `--scenario-directory` keeps the scenarios.

| `--cases` | Bottleneck |
|---|---|
| `fifo` | A FIFO of 20 to 200 ms, offered 1.2 to 40 times its rate, with shares from 1 Mbit/s and arrivals over 3 to 15 s |
| `shallow-buffer`, `policer`, `codel`, `pie`, `fq-codel`, `ecn` | The same with a 5 ms buffer, a token bucket or an AQM |
| `jitter`, `capacity-steps` | The same with up to 30 ms of jitter on the access links, or a rate that falls and rises |
| `two-routers`, `many-links` | Two routers feed the link, or one router feeds 24 to 48 links and 8 consoles outside them |
| `unequal-links`, `private-policers` | One router feeds 2 to 8 links whose rates differ by up to 6 times, or consoles that each have their own policer |
| `small-shares`, `same-second` | Shares from 100 kbit/s, with staggered arrivals or all in one second |
