# The path of a burst through the testbed

## The problem

After [the first attempt](testbed-cost.md), `run` needed 15.1 µs per slice on the main job (0.62 Gbit/s per core): 4.6 in the nodes, and 10.5 in the emulator and its consoles. The goal is 6.7.
`simulate` needed 3.8 µs, against a goal of about 1.4, and its hops ran on one thread unless 64 were due.

Unless stated, each figure is one run on a virtual machine whose other cores were busy. Two copies of one program differed by 30% on different cores, so compared simulations shared one core at the same time.

## The limit

What one slice of 1,171 bytes must cost on the machine without AVX-512 below, with bursts of 10 slices:

| Step | ns | Counted from |
|---|---|---|
| The router: sending, feedback, and filling its cache | 1,000 | Its cost under a saturating load, about 10 Gbit/s per core |
| One system call per burst, the kernel's copy, and one feedback packet per 20 slices | 600 | The profile's copy, and 3 µs per call |
| SHA-256 | 700 | The profile; 400 if two generations were hashed together |
| CRC, the copy into the generation, and decoding | 400 | The profile |
| The comparison with the source | 200 | The profile |
| **Sum, with free links and a free protocol** | **2,900** | 3.2 Gbit/s per core |

## What was changed

| Change | By itself |
|---|---|
| A console's poll visits only open endpoints, and skips a settled name. Simulated nodes batch their input by default | `simulate`: 18.7 to 15.3 CPU s. Batching alone had given 10 to 17% |
| The datagrams of a burst share one buffer, from the sender to the receiver. Queues are lanes of pooled chunks, merged instead of sorted. The delay to another region is no hop | `simulate`: 15.3 to 14.0 CPU s, with an identical report. `run`: the harness 80 to 67 CPU s, on a busier machine |
| Hosts and hops belong to fixed partitions, and a stage waits for its work instead of for all threads | 8 threads are 5.2 times faster than one, and were 4.0 times |
| A console runs its own access links, and other threads wake it only if it sleeps | Part of the second row |
| The emulator receives into its shared buffers, which saves a copy and an allocation per burst | In two profiles on different machines, allocation fell from 450 to 200 ns |
| A FIFO whose rate never changes passes a packet on at its arrival | `simulate`: 9.36 to 9.23 CPU s, with an identical trace. Not timed alone in `run`, where it keeps a burst together |

Long bursts in routers came at the same time; see [contended-router-cost.md](contended-router-cost.md).

## Result

**Neither goal is met.** `run` on real processes, with `--realtime`. The otherwise idle machines had 32 virtual AMD EPYC cores of different generations, so only the last two rows compare builds.

| Workload | Build | Harness / nodes, µs per slice | Gbit/s per core | p99 lag, ms |
|---|---|---|---|---|
| `32-cores`, 20 threads, 3 runs | `364aa3c4` | 10.5 / 4.6 | 0.62 to 0.63 | 0.8 |
| `32-cores --time-factor 0.01`, 12 threads, under `perf`, without AVX-512 | New | 6.7 / 3.1 | 0.95 | 0.8 |
| One zone with 70% of its consoles and 72 MB, 18 threads, the same machine | New | 8.2 / 3.2 | 0.83 | 2.6 |
| `32-cores`, 12 threads; the host withheld 17% of all CPU time | New | 7.6 / 3.8 | 0.82 | 27: invalid |
| A quarter of the consoles and ports, 60 MB, on 5 cores of a busy machine, 3 alternating runs | `177f2fcb` | | 0.55, 0.54, 0.56 | 1.0 |
| The same | New | | 0.63, 0.61, 0.67 | 0.8 |

The third row's mean was 1.73 times its limit, which we did not explain. Its build had a fault that left the names of imported stores unconfirmed, but an unsharded run publishes its content.
In the last two, 14 nearly idle nodes take half of the time. `emulator-capacity.toml` still reaches 42.6 Gbit/s, with a p99 lag of 1.7 ms.

`simulate` of `32-cores --time-factor 0.007`, one run each, side by side on one machine. The new build had that fault, which prolongs each fetch by 0.8 s.

| Wall time, s | 1 thread | 4 | 8 |
|---|---|---|---|
| `177f2fcb` | 93 | | 23.3 |
| New | 70 | 21.6 | 13.6 |

## Wrong guesses

- **That the queues' allocations and sorting were most of a hop's cost.** The rewrite saved 9% of a simulation, where we expected 20%. A packet still takes about 700 instructions per hop, in six functions.
- **That `simulate` is bound by cache misses,** so that consoles should run ahead by their own delay. Windows of 2 ms instead of 6 cost only 10% more, so infinite windows would save 5%. Not built.
- **That one socket per router would be cheaper than one per link.** With long bursts it saves one system call per burst, but moves each payload to another core. Not built.
- The test of a TCP console that yields failed with batched input. It had passed by its seeds: 7 of 10 exceeded its limit without batching, and 8 with it.

## What stands in the way

Both profiles are flat: no function of the product or of the testbed has 3% of a simulation. In ns per slice:

| | Nodes | Kernel | SHA-256, CRC, decoding, comparison | Console's protocol | Links and threads | Allocation, copies, other |
|---|---|---|---|---|---|---|
| `run`, 603 consoles | 2,940 | 1,760 | 1,160 | 1,220 | 1,080 | 900 |

A simulated slice costs about 5 allocations, and a third of its time is in `face`. We estimate these next steps, none of which is in the code:

| Step | Saves, ns |
|---|---|
| Ports exchange one record per burst with the consoles' threads, instead of one per packet | 450 |
| Half as many feedback packets, each of which is a system call and a wake-up at both ends | 600 |
| A console hashes two generations together | 300 |
| A console without a route or a request checks every 500 ms instead of 10. Tried: its timers fall from 120 to 22 per second, but the new traces failed two tests that few seeds pass | Not timed |
| Source bytes that are cheaper to generate without AVX-512 | 170 |

Together they would give about 1.2 Gbit/s per core. A simulation 3 times cheaper needs the product to take a burst in one call.
