# The cost of a console in the testbed

## The problem

After [burst-path.md](burst-path.md), `run` verified 0.82 Gbit/s per core on the main job, against a goal of 1.4, and 70% of that was the emulator with its consoles. A call graph
split their time into: SHA-256 13%, the rest of a console's poll 19%, its input 15%, links 20%, sending 10%, receiving 9% and sleeping 8%.

## Result

**The goals are still missed.** The main job has [1.09 to 1.10 Gbit/s per core](where-the-time-goes.md), with cheaper routers included. `simulate` needs 6.5 CPU s where 0.4.0 needs 8.1,
so it is 1.25 times cheaper instead of 3 (148 consoles with 15 MB, side by side on one core).

The table has one real run each of `32-cores --time-factor 0.015`, on an idle machine with 32 AMD EPYC cores without AVX-512. All were valid.

| | Threads | Emulator / nodes, CPU s | Gbit/s per core | p99 lag, ms |
|---|---|---|---|---|
| Before | 20 | 333 / 133 | 0.93 | 0.7 |
| Hashes in pairs, and cheaper links | 20 | 309 / 130 | 0.99 | 0.6 |
| ... with a tick of 1 ms instead of 0.5 (dropped) | 20 | 280 / 134 | 1.05 | 1.1 |
| Hashes in pairs, and cheaper links | 10 | 255 / 127 | 1.14 | 0.9 |
| ... with a tick of 1 ms (dropped) | 10 | 251 / 134 | 1.13 | 1.3 |

The longer tick helps only threads that are mostly idle, and takes from the margin for lag that loaded machines need.

## Options

| Option | By itself |
|---|---|
| A decoded generation waits up to 100 ms for a second one, and both are hashed in one pass | Not timed alone. SHA-256 fell from about 8% of all samples to 4%, on different machines. The wait can also delay a timeout by 100 ms. Starting after 32 generations failed a test of a 10 MB fetch for that reason; it starts after 64 |
| Cheaper links: whole batches cross threads, threads keep spare references instead of counting atomically, flows are cached, and a queue remembers its second lane | `simulate`: 1%. Not timed alone in `run` |
| A console that waits for its turn wakes every 50 ms instead of 10 | `write_next_target.py queue` with 720 consoles: 59 to 55 CPU s. No gain on the small release |
| Link-time optimization (dropped) | `simulate`: 3% |
| Profile-guided optimization, trained on another seed (dropped) | `simulate`: 10%. `run`: 3%, within the noise. It needs two builds |
| Source bytes with AVX2 (dropped) | 30 ns per slice, 0.3% |

We had guessed that a flat profile is the compiler's to fix. The small gains of both compiler options suggest that it is cache misses and system calls instead.

## Between shards

The network between machines dropped frames above 8,000 per second ([cluster-runs.md](cluster-runs.md)), and each thread sent one per tick and peer. A packet now waits for a quarter of its
remaining delay, and lost frames are requested again. With 4 local shards and 2% of the frames dropped by a firewall rule, no packet was lost, and the p99 lag was 0.7 ms (one real run).

## What stands in the way

A slice costs 8.5 µs: 6.0 in the emulator and its consoles, and 2.5 in the nodes. The goal is 6.7. The largest functions are SHA-256 and `memmove`, with 4% each, and the comparison with the source, with 3%.
Ports that exchange one record per burst remain the largest step that we know. A million queued consoles and the next target's busiest region were not simulated: a queued console still costs about 75 ms.
