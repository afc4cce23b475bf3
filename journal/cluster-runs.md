# The release on separate machines

## Problem

80,000 consoles at 1.07 Tbit/s need about 2,000 cores, and traffic between machines costs far more than loopback.

## Design

- Daemons see only loopback. The shard of a link's downstream end emulates the link, and the other shard forwards packets
  through a tunnel that batches them into frames of up to 60 kB. Sequence numbers reveal the network's own loss, which was
  0.003 to 0.02% of all packets.
- Shards share only a start time. A completion message would have let them stop early, but it would also have been the
  start of a control channel, so each runs until `timeout_s`.
- One region of two edge routers runs on one machine. At full size, 0.8% of the bytes crossed between machines.
- Validity was first judged per shard. With hundreds of shared machines some shard always exceeds 5 ms, so before the
  large runs it was changed to the p99 over all packets. The summary still counts the shards over the limits. Under the
  per-shard rule the full-size run would be invalid (27 of 247 shards).

## Steps

| Step | What it showed | Change |
|---|---|---|
| 193 consoles, 3 machines | 5 Gbit/s took 60% of 8 cores, with 55,000 context switches per second; p99 lag up to 4.6 ms | Longer tick and memory touched in setup (link-emulator.md) |
| The example on one such machine | 7.3 Gbit/s is at the limit of a valid run | Zipf exponent 0.1, so that the busiest region fits |
| 1% | Passed. Recovery after a crash took up to 1.6 s, against 0.15 s after a pause | None before the larger runs |
| 10% | Passed, with the same per-router figures | None |
| 100%, first attempt | Launching 247 shards took 39 s, and the start time allowed 40 s. Two shards were in time, and ran alone until `timeout_s` | 80 s of margin |
| 100% | Passed | |

docs/performance.md has the figures. The small runs suggested that the slowest consoles would be those of crashed
routers. At full size the tail came from slow machines instead: all 507 consoles above 1.2 were in 15 regions, and the
worst three machines showed 50 to 70% steal time.

A stronger skew needs larger machines, or consoles on other machines than their router. The second would put 77% of a
console's bytes into tunnels, and was not tried.

## The 6 GB patch

The first attempt used exactly 1% of the network: 6 edge routers on 3 machines, with 800 arrivals over 2,500 s. All
fetches were correct, with 0.006% rank waste, but the run was invalid (p99 lag 22 ms) and p99 stretch was 1.31. The
guess that the busiest machine would sustain its mean of 6 Gbit/s was wrong: arrivals took it above 8 Gbit/s, and it had
54% steal time while the slowest consoles ran. The other two machines had a maximum stretch of 1.05, and the consoles
that met the faults 1.10.

The second attempt spread the same consoles over 50 edge routers, and started them within 20 s. It was valid, with a p99
stretch of 1.058, but its consoles were much closer to each other's position in the patch than in a release.

The committed scenario returns to 6 edge routers, with arrivals over 3,100 s so that the last fetch ends within the hour. That
is the release's own rate, and the machines kept about half of their CPU time. The run was valid.

## The contended rehearsal

[docs/rehearsal.md](../docs/rehearsal.md) describes the scenario. Unless stated, these figures are measured on real processes, on shared virtual
machines with 8 cores, whose speeds differ by up to a factor of 2.

### What the testbed lacked

| Gap | Change |
|---|---|
| `discovery` needed one shard, because a neighbor validates a router's public address | The neighbor's shard relays that address through the tunnel, and all shards give the nodes one port |
| A shard opened a socket for every remote link in setup, and a process had 20,000 descriptors | Sockets open on demand. Those to a bootstrap router close after 1.5 s without a packet |
| Packets between hops carried wall-clock times, which differ by tens of milliseconds between machines | They carry their remaining delay |
| One shard that redirected about 6,600 paths per second still ran out of descriptors after 3 s | The full size has 20 bootstrap routers, so each has the load that passed at 10% |

### The shape of the arrivals

The first guess was to spread the arrivals over 300 s, so that a machine has only 200 of its 800 consoles at once (`52cfde1`). That run, with 2,520 consoles on
4 machines, was valid at 3.7 ms, but its `fair_stretch` was 1.13 at the median and 1.71 at p99. Most of that is the metric. Fair times ignore
headers, and while a port stays full, the missing 4.3% accumulate as a backlog. The table has the fluid model's own times for 4.3% more bytes,
divided by the fair times, with ports that are offered 2.1 to 2.7 times their capacity.

| Arrivals over | p50 | p99 | Active at the peak, of 840 |
|---|---|---|---|
| 300 s | 1.16 | 1.56 | 200 |
| 150 s | 1.11 | 1.38 | 426 |
| 100 s | 1.085 | 1.25 | 524 |
| 60 s | 1.065 | 1.13 | 705 |
| 20 s (chosen) | 1.045 | 1.056 | 840 |

Against those longer times, the 300 s run had 1.03 and 1.32. With arrivals over 20 s all consoles are active at once, so a machine has only 400.

### Why the emulator lags

A slow, contended console gets two packets per burst, so nearly every packet meets cold state. It costs 18 us in the harness and 9 us in the routers.
The harness's profile is flat: 40% is the product's client, 19% the kernel and 15% the hops. 400 consoles take 40 to 55% of a machine.

The lag then follows the host. In one run, machines with the same load had a p99 lag of 0.6 ms at 1 to 2 CPU s of steal time, and 29 to 43 ms at over 330 s.
`release-contended.toml` was not run again. It puts 3.6 Gbit/s on a machine, over three times the largest load here, so its 15 ms probably have the same cause.

| Change | Harness CPU s | p99 lag, ms: median (range) | Runs | Kept |
|---|---|---|---|---|
| None; 250 consoles at 1.3 Gbit/s | 110 | 6.4 (2.8-14.9) | 6 | |
| A client that wakes also handles the events of the next half of its link's delay, each at its modelled time | 106 | 4.0 (2.0-10.2) | 6 | yes |
| ... and hops tick every 0.5 ms, and a thread is woken once per batch of tasks | 100 | 3.0 (2.2-4.5) | 6 | yes |
| ... with 5 threads instead of 8 | 93 | 7.3 (1.7-13.4) | 6 | no |
| 420 consoles that arrive within 5 s; idle cores halt | | 6.3 (0.7-37) | 21 | |
| ... they poll for 2 ms (`guest_halt_poll_ns`) | | 4.5 (0.8-24) | 21 | as a setting of the machines |
| The same on other machines | | 5.7 (1.3-86) | 12 | |
| ... without the client's lookahead | | 9.2 (5.4-84) | 12 | |
| ... with 2 of 7 threads only for the shared links | | 9.8 (3.7-88) | 12 | no |
| ... with one poll of a client per 2 ms | | 7.2 (2.0-90) | 12 | no |
| ... and 6 threads under `SCHED_FIFO` | | 4.7 (2.0-80) | 12 | `--realtime`, without the rarer polls |

The variants alternated, but the steal time differed more between runs than the variants did, so only the CPU times are firm. Most steal time is the
wake-up of a halted core: threads that slept every 0.25 ms had up to 5.8 s of it in 24 CPU s, and spinning ones at most 2.1 s. One machine paused for 80 ms at a time without steal time.

Replaying a late client at its modelled times would remove its lag by construction. It was not built: the p99 would then hide the late packets to the routers.

### Runs at 10% size

Each has 8,400 fetches on 21 machines. No run had a wrong or partial output.

| Rate factor | Source | Machines | p99 lag, ms | Unfinished | `fair_stretch` p50 / p99 | Excess bytes | Recovery p99, s |
|---|---|---|---|---|---|---|---|
| 0.08 | `1b0ca6f`, first scenario | Polling | 12.8 | 263 | 1.16 / infinite | 2.1% | 1.64 |
| 0.08 | `1b0ca6f` | Halting | 22.0 | 0 | 1.128 / 1.578 | 1.8% | 0.72 |
| 0.08 | `1b0ca6f` | Polling | 11.0 | 0 | 1.108 / 1.235 | 1.0% | 0.65 |
| 0.08, seed 2 | `536d2fd` | Polling | 10.2 | 0 | 1.103 / 1.233 | 1.0% | 0.62 |
| 0.04 | `536d2fd` | Polling | 3.9, the only valid run | 0 | 1.101 / 1.186 | 1.8% | 0.69 |

The first scenario had a mistake, as did the run on 4 machines: a console's hotspot led to a random region of its kind, so its traffic crossed between machines.
It also had a timeout of 120 s and smaller caches per console, and both of its bootstrap routers had a fault.

At 0.08, the regions on quiet machines had a median of 1.08 to 1.09, and those with 5 to 18 ms of lag 1.08 to 1.17. At 0.04, even quiet machines had 1.09 to 1.10.
The partitioned region has 0.9, because its caches serve while the fair time assumes no capacity.

### Faults of the product

| Fault | Evidence | State |
|---|---|---|
| Every contended console probed the first bootstrap router | Two of them carried 10% of all bytes (simulated, 420 consoles) | Fixed in `34713fc`; they now carry 0.2% |
| A cache far below 1 MiB per console collapses | 10 MiB for 120 consoles: 1.1 million `pinned_memory` drops per router, ports 60% busy, 13% excess bytes. Simulated with 36 consoles per router: 75% and 11% | Open. The scenario has 8 MiB for 10 consoles |
| A few consoles keep two to four shares | The p1 `fair_stretch` of TCP consoles is 0.48. Beside aria2c, some UDP fetches took 9 to 16 s at a median of 38 s | Open |
| Policed hotspots cost 4 to 6% excess bytes of their consoles | Every run | Open |

### Beside aria2c

The setup has an MTU of 1500, four servers, one machine for both origins, and three sites with 100 clients on two machines each. Each site has a link of 200 Mbit/s. The round trips are 20, 40 and 80 ms, with 1, 3 and 6% loss.
In a round with faults, the first server runs with `--outage 10 20`. The network limits the second server to 15 Mbit/s from 10 to 30 s, and cuts the second site off from 15 to 20 s.

One run of each round at `52cfde1`, with 300 clients. Traffic crosses tunnels that use the machines' own cores, which dominates the machines' CPU time. No fetch failed.

| Round | Slowest of each site, s | Jain index of each site | Bytes sent per byte | CPU s of the server processes / machines |
|---|---|---|---|---|
| rankcast | 41.4, 41.7, 42.3 | 0.92, 0.91, 1.00 | 1.128 | 40 / 151 |
| `3e2d03f` | 40.7, 41.1, 41.6 | 0.98, 0.83, 0.99 | 1.111 | 35 / 142 |
| aria2c | 41.3, 42.2, 44.2 | 0.63, 0.47, 0.92 | 1.351 | 3 / 196 |
| rankcast, faults | 41.1, 47.1, 42.5 | 0.85, 0.98, 0.99 | 1.153 | 37 / 146 |
| `3e2d03f`, faults | 41.6, 47.1, 42.1 | 0.96, 0.96, 1.00 | 1.169 | 38 / 149 |
| aria2c, faults | 42.2, 48.1, 47.1 | 0.65, 0.35, 0.94 | 1.412 | 3 / 193 |

## A tenth of the release at its real rates

Questions that 32 cores cannot answer, written before the runs:

1. Is a sharded run valid with two ports of 2.25 Gbit/s on a machine with 8 cores, when overflow sends most bytes between machines? One zone with a short patch answers it, on 6 machines.
2. Does ordered service stay within 1.15 times its schedule with 8,000 consoles, 66 routers and the real 6 GB, where consoles wait for tens of minutes? The largest run so far had 603 consoles and 240 MB.

### Placement

All figures are from real processes on shared virtual machines with 8 cores (AMD EPYC, AVX2), one run each, with one zone and a patch of 240 MB.

| Placement | Consoles / machines | Bytes that crossed | p99 lag | Unintended drops | Mean / ordered schedule |
|---|---|---|---|---|---|
| By port rates: regions of 3 routers split over machines, and the excess consoles of a crowded region moved | 1,600 / 6 | 55% | 32 ms | 1.07% | 1.39 |
| One region of 2 routers per machine, with all its consoles; Zipf exponent 0.25 instead of 0.5 | 1,000 / 4 | 21% | 2.8 ms | 0.25% | 1.12 |

We had guessed that the cores would be the limit, and had balanced them. They were 38% idle in the first run. The limit was the network between the machines, a user-space tunnel that used
1.3 cores for 2.5 Gbit/s each way. Datagrams between all six machines, without the testbed, showed where it ends (4 s per row; the range over five machines, and the sixth had up to 4 times the delay):

| Each machine sends | Datagrams per second | Lost | p99 delay above the least |
|---|---|---|---|
| 0.5 Gbit/s in 8 kB | 7,800 | 0 | 3 to 5 ms |
| 1 Gbit/s in 8 kB | 15,600 | 0.8 to 2.1% | 99 to 125 ms |
| 1 Gbit/s in 30 kB | 4,200 | 0 | 2 to 4 ms |
| 2 Gbit/s in 30 kB | 8,300 | 0 to 0.9% | 12 to 18 ms |
| 2 Gbit/s in 59 kB | 4,200 | 0 | 4 to 13 ms |
| 3 Gbit/s in 59 kB | 6,400 | 0.5 to 2.2% | 27 to 30 ms |

So the placement by port rates was removed, and only overflow and the backbone cross. That also makes delay cheap, because a link to another region has 30 ms more to absorb it.
The price is a milder skew: the busiest region has 31% of its zone's consoles instead of 41%, which one machine could not emulate. The preset for 32 cores keeps 41%.

### The run

[where-the-time-goes.md](where-the-time-goes.md#a-tenth-of-the-release-8e658e1f-invalid) has the result. It cost 388 core-hours, against an estimate of 300, because its tail took 1,000 s more. The two pilots cost 9.

- We went from 4 machines to 32 without a short trial. The pilots had about 2% of steal time; the 32 machines had 13%, and single ones 40 to 65% for minutes. A trial would have shown that for 12 core-hours.
- Touching 26 GB took 3.3 s per GB on each machine, and did not help, because freed pages return to the host. Many machines lagged by 10 to 40 ms at a light load while the caches filled. `router --reserve-cache` keeps the pages; it is untested there.
- The tunnel repeated lost frames, and still lost 0.26% of the packets, most of them on the machines that lagged.
- For the last 1,000 s, 23 of the 32 machines had no fetch, and had to keep running for their routers.

## All nodes of the release

Questions that 32 cores cannot answer, written before the runs:

1. Which split of a machine's 8 cores between the emulator and the routers has the least lag at the full run's load per machine? 16 machines with 4 zones answer it.
2. Do discovery, ordering and overflow hold with 80,000 consoles, 568 routers and 4 origins, with faults at the peak? The largest ordered run so far had a tenth of the nodes.

## Preparing the run with all nodes

It could run only once, at 34 core-hours per minute. So we first checked what grows with 256 shards, on real processes on one machine.

| Question | Finding | Change |
|---|---|---|
| Does the planned patch of 600 MB fit 400 core-hours? | No. Its limit is 417 s, and starting the machines and shards and collecting the reports take about 360 s | 420 MB, with a limit of 291 s, and `--timeout` |
| What does a shard need to start? | 8 s and 1.6 GB, plus the patch per router | None |
| Do the reports fit one transfer of 256 kB per machine? | No; up to about 330 kB | Times are rounded to 0.1 ms, which saves about a sixth, and there are two transfers |
| What does the merge cost? | 21 s and 1.5 GB for 80,128 consoles without records; 2.7 s for a trial's 5,332 | None |
| What if one machine is lost? | There was no report at all | `merge --allow-missing` |
| Can parents feed 480 cold routers? | In the trials, a parent of 21 sent up to 1.5 Gbit/s, and the caches of half of the routers were full after 22 to 27 s | `all-nodes` has 120 backbone routers instead of 53, which also makes 600 in all |

### Trials

Each ran once, on real processes on 16 shared virtual machines with 8 cores: 4 zones, 240 MB, and the load per machine of the whole. The limits are 164 s for the last console and 52.5 s for the mean. All were invalid.

| Trial | Consoles | Steal | Unfinished at 230 s | p99 lag | Lost between machines | Mean / ordered | p99 / pooled fair |
|---|---|---|---|---|---|---|---|
| a: 5 emulator threads, 1 per router | 5,008 | 10% | 294 | 128 ms | 1.5% | 1.22 to 1.30 in three zones | |
| b: 6 and 2, on the same machines | 5,008 | 10% | 248 | 143 ms | 1.3% | | |
| c: other machines, ordered by `measure`; fewer frames | 5,332 | 3% | 0 | 17 ms | 0.6% | 1.20 | 1.43 |

**One slow machine.** All unfinished fetches of a and b ran on one machine, which had 424 consoles. It lost 35% of its time to steal from the first second, and needed 1.55 times the CPU time per byte of another.
It reached 3.8 Gbit/s, and then fell to about 2, with a second of lag. Two machines with 27% of steal and 300 consoles finished in time. We had guessed that more threads would help; they only cost 8% more CPU time.

So `run_release.py measure` now runs 8 s of the real workload on each machine, the fastest get the busiest shards, and the slowest 16 of 256 get none. Trial c had no slow machine (0.89 to 1.38 Gbit/s per core), so it does not show what that gains.

**An overloaded emulator should only be slow, but it collapses.** One thread that is offered 6.5 Gbit/s reproduces it: it peaks at 4, and then falls, because the waiting packets leave the CPU's caches and fragment the heap.
Consoles see their packets at the modelled times, so congestion control does not react. We tried to give it back pressure, on a busy machine, for 60 s each:

| Variant | Gbit/s in the last 25 s, per run | p99 lag, s | Kept |
|---|---|---|---|
| None | 2.3, 2.3 | 2.4, 1.6 | |
| A console sees any lag above 10 ms as delay | 2.5, 2.3 | 0.7, 0.8 | No |
| ... above 50 ms | 2.1, 2.1 | 1.1, 0.9 | No |
| One read per socket and tick | 2.4 | 7.5 | No |
| Both, with 20 ms | 2.1 | 9.7 | No |

None raised the rate. Lowering the emulated ports' rates while a thread lags might, but overflow would then bring the same bytes through the tunnel. It was not tried.

**The network between the machines.** The busiest shard lagged by 100 ms and lost 4 to 8% of its packets even on a good machine with 40% idle time. All of that loss was in the tunnel, through which it received about 1.5 Gbit/s of overflow.

- Our first guess was the rate of frames, because 15,600 datagrams per second had shown the same delay and loss ([above](#placement)). One thread now sends all packets to a shard, and a packet waits for half of its remaining delay instead of a quarter.
  In trial c that shard sent only 1,000 to 2,000 frames per second, and still lost 8%. The change was not measured alone.
- The tunnel carried about 20 GB more than the links that cross, which is twice what it lost. A receiver requests a lost frame three times, 25 ms apart, so behind a queue of 100 ms all three were answered, and the repeats kept the queue full.
  It now requests nothing if the frame that reveals the gap was delayed by 25 ms.

### The run

[where-the-time-goes.md](where-the-time-goes.md#all-nodes-of-the-release-5eb9791a-invalid) has the result. It cost about 525 core-hours, against a plan of 400.

- The first launch failed. It also copied the list of hosts to the machines, which took over a minute for 256, and the start time allowed 62 s. That cost about 55 core-hours.
- Four overloaded machines kept all others running until the timeout, 140 s after 90% of them had finished. That cost about 80.
- The probe did not predict steal time. It ranked the machines from 0.28 to 1.60 Gbit/s per core, and the four that collapsed had the ranks 4, 8, 24 and 131.
- The median shard had a p99 lag of 35 ms, against about 9 ms in trial c with the same load.

**What stands in the way of the full size.** At 1.0 Gbit/s per core, 480 TB need about 1,060 core-hours of CPU time, and the machines must idle between the peaks (extrapolated). A valid run also needs machines without steal time.

## How packets cross between machines

A packet crosses between machines once: an egress link runs with its router, a link between nodes with its sender, and any other link with its clients.

The least recent transit time between two machines adds to the links between them. A packet waits for half of its remaining delay to share a frame with others. The rest absorbs
jitter and the repetition of lost frames, and any more counts as lag. A frame that three requests do not repair, or that a queue of over 25 ms has dropped, counts as unintended drops. The limits of a valid run apply to all packets together, and the summary also counts the shards that exceed them.
