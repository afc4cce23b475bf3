# A storm of handshakes

The goal: 20,000 handshakes per second connect within 0.1 s at p99, and cost running transfers at most 10%. **The first is met with a filter for Hellos, and the second is missed in the storm's worst second.** [An earlier step](router-profile.md#handshakes) removed OpenSSL's lock.
The busiest router of a release gets a few new consoles per second. After a restart it gets up to 3,300 at once, but those send sparse Hellos.

## Profile

One worker at 2,500 handshakes per second, each with a name, on real processes and a busy machine. One run each.

| | CPU per handshake, µs | `sendmmsg` | `recvmmsg` |
|---|---|---|---|
| Before | 290 to 300 | 40% | 16% |
| **A busy worker spaces its repeats and replies by 20 ms** | 220 to 260 | 24% | 22% |

A handshake now receives 42 packets, of which 25 are duplicate Hellos, and sends 10. The periodic scans of all faces take about 10%.

With 8 workers on idle Zen 3 cores, 3 runs, the storm still saturates all of them: p99 is 0.24 to 0.32 s, and transfers of 35 Gbit/s fall to 16 to 20 in the worst second.

## Shedding Hellos

A console sends a Hello every 1.5 ms until the first reply, so that a small fetch outlasts a loss burst of 75 packets within its factor of 2. It knows neither the size of its fetch
nor the router's load by then. And a late reply causes more Hellos, so saturation sustains itself. Fewer Hellos would trade a promise for a load that the main job does not have.

Real processes, 8 workers on idle cores without GFNI, two runs each. Transfers have 35 Gbit/s before the storm. The prototypes were switched by environment variables.

| Variant | p99 of the handshakes, s | Transfers in the storm's two seconds, Gbit/s | Cores for the storm alone, one run |
|---|---|---|---|
| Unchanged | 0.22, 0.20 | 27 and 19; 29 and 23 | 4.46 |
| `MALLOC_TOP_PAD_` of 32 MiB, which saves one `mprotect` per console | 0.24, 0.22 | 29 and 21; 30 and 22 | 4.36 |
| ... with a socket filter that drops 3 of 4 Hellos, and no series of repeats above a load of 50% | 0.076, 0.077 | 34 and 30; 33 and 30 | 4.02 |
| **The final filter and rule**, without the padded heap; 3 runs on another such machine | 0.081, 0.078, 0.080 | 26.4, 26.8 and 32.1 in the worst second; 31.1, 31.7 and 33.9 over 3 s | |

| Each by itself, on a busy Zen 5 machine | Cores for 2,500 handshakes per second and worker | Kept |
|---|---|---|
| No series, one worker, 2 runs | 0.53 to 0.50 | Only during a storm, since it costs small fetches their repeats |
| The final filter with that rule, one worker, 2 runs | 0.46 to 0.40; p99 rises from 0.064 to 0.075 s | Yes |
| The padded heap, two workers, 3 runs | 1.04 to 0.97 | No: it keeps freed memory, and gained nothing on 8 workers |
| Huge pages for the heap, one worker, 3 runs | 0.51 in both | No |

We had rejected the filter, because it cannot tell a first Hello from a copy, and had estimated its gain from the CPU time of an unsaturated worker. That gain is indeed only 10%.
What matters is that a worker which falls behind gets three times the copies, and the filter cuts that feedback to a quarter.

`HelloSampler` chooses the fraction from the rate of Hellos, and always passes 12,000 per second and worker. That bounds the delay of consoles that reconnect with sparse Hellos.
It needs no state of the face table, and never drops the Hellos of nodes. The kernel counts its drops as those of a full buffer.

## After the cheaper scans

Three alternating runs on idle Zen 3 cores, without and with `FaceMap` and `FaceIndex`. Transfers have 35.8 Gbit/s before the storm.

| | p99 of the handshakes, s | Transfers over 3 s, Gbit/s | Their worst second |
|---|---|---|---|
| Without | 0.076, 0.088, 0.076 | 32.7, 31.2, 34.0 | 29.1, 26.7, 32.0 |
| With | 0.083, 0.076, 0.075 | 32.0, 32.5, 32.5 | 27.2, 28.8, 29.2 |

They shorten the [pauses](worker-pauses.md#the-tree-of-faces), but do not change the cost: 9 to 11% over 3 s, and 18 to 24% in the worst second.
A profile of one worker beside transfers had 26% in `sendmmsg`, 16% in `recvmmsg`, 6.5% in OpenSSL and 3% in the growth of the heap. Apart from the transfers' copy, no function had 3%.

## What stands in the way

A handshake with its name still costs about 200 µs, so the storm needs 4 of the 8 cores, and transfers of 35 Gbit/s need nearly as many. Half of that time is in the kernel, for about 30 packets.
On loopback, the filter runs on the load generator's cores. With a network card it runs in the router's interrupts, where a dropped packet still costs its reception.
The load generator needs 10 to 14 cores for the storm. A first run on a fresh virtual machine, whose host withheld a third of the CPU time, was invalid.
