# The CPU cost of the testbed

## The problem

With 0.4.0, `run` needed 13 µs per verified slice on a 2.1 GHz Xeon, routers included: 0.71 Gbit/s per core, or 1,500 core-hours for the release. The goals were 1.4 Gbit/s per core, and a
`simulate` that is 3 times cheaper. **Neither is met.** [burst-path.md](burst-path.md) continues this entry.

All figures below are from one virtual AMD EPYC machine whose other cores were building, where the same work varied by 30% between minutes. Each is one run unless it says otherwise.
Simulations that are compared shared one core at the same time, which removes most of that noise. Runs cannot, so differences under 10% between them mean nothing.

## `run`

60 consoles with links of 100 and 30 Mbit/s fetch 20 MB each through two warm routers with ports of 600 Mbit/s and equal shares. The emulator has one thread, and the nodes one more core.
The cells are ns per verified slice, from `perf`.

| | Harness in all | Client code | Hops | Other emulator code | libc | Kernel | SHA-256 | Nodes | Gbit/s per core | p99 lag, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 7,890 | 2,300 | 1,250 | 1,280 | 840 | 1,650 | 780 | 3,830 | 0.80 | 6.0 |
| Consoles batch their input, and scan only their open links | 6,860 | 1,810 | 1,100 | 1,120 | 730 | 1,400 | 780 | 3,430 | 0.91 | 3.7 |
| ... and one copy per packet, pooled buffers, and sorted vectors instead of heaps | 6,930 | 2,070 | 1,070 | 1,110 | 560 | 1,470 | 720 | 3,500 | 0.90 | 3.3 |
| ... and an access link runs only four times per one-way delay (dropped) | 7,640 | 2,220 | 1,100 | 1,340 | 620 | 1,870 | 860 | 3,770 | 0.82 | 10.0 |
| ... or a tick of 1 ms instead of 0.5 (dropped) | 6,690 | 1,960 | 1,070 | 1,140 | 570 | 1,380 | 760 | 3,500 | 0.92 | 14.9 |

With 40 consoles and ports of 400 Mbit/s, the first three rows cost 8,990, 8,370 and 8,100 ns. So batching saves 7 to 13%, and the copy 0 to 3%, all of it in libc.

- Batching is what `rankcast fetch` does ([client-wake-ups.md](client-wake-ups.md)), with the same `InputModerator`. The wait that a console chooses is no lag. A packet that its previous poll should have had still counts in full.
- A wrong guess: that the copies were the largest part of the hops' cost. The cost moved to the next function that touched the packet. The profile is flat: no function of the harness has 3%.
- We did not build a closed-form FIFO port that all threads share. A prototype saved 15%, but it sees packets in the order in which threads read them, so it adds up to a tick of false queueing delay to
  every port. Congestion control and the detection of full ports read that delay.
- We did not let consoles run late by a part of their uplink's delay. A prototype of that doubled the valid load, but a late console would then show only in the lag of its few uplink packets,
  which weakens the test of a valid run.

### Scheduling matters more than cost

A quarter of the `32-cores` release (151 consoles, 60 MB, 2.5 Gbit/s of ports), on 8 cores that other programs also used:

| Emulator | p99 lag, ms | Harness / nodes, ns per slice |
|---|---|---|
| 0.4.0, 8 threads | 41: invalid | 11,460 / 6,120 |
| 8 threads | 29: invalid | 12,520 / 6,750 |
| `--threads 4 --realtime` | 1.3 | 13,200 / 9,090 |

This costs almost twice as much per slice as the first workload. Consoles get 5 to 20 Mbit/s each, so most system calls carry one or two packets; packets cross threads; and 14 cold routers serve only 151 consoles.

## `simulate`

CPU seconds without payload bytes. The second workload is the release with 45 consoles and 24 MB.

| | 60 consoles, two ports | Small release |
|---|---|---|
| 0.4.0 | 3.82 | 7.17 |
| The resolver no longer formats an error per poll, and other changes of the product | 3.84 | 6.90 |
| ... and sorted vectors instead of heaps; the trace is identical | 3.74 | 6.72 |
| ... and `--batch-input` | 3.09 | 5.98 |

`--batch-input` changed the mean completion time by +0.3% and -2.6%. It is off by default, because it changes every trace, and the limits of the seeded tests were not checked with it. Two threads were no faster than one for 60 consoles, and 1.7 times faster for the first 12 s of the release with 151.

## What stands in the way

The product's own code is over half of a simulation, and the product and the kernel are about three quarters of a run. A free emulator would give `run` 1.2 Gbit/s per core on the first workload. More needs longer bursts, which
spread each system call and each poll over more packets, and a cheaper poll of the console: `has_waiting_request`, `select_requests_to_move`, `PathSet::list_faces` and `EndpointTable::find_endpoint` are its largest functions.
A simulation 3 times cheaper needs events per burst instead of per packet.
