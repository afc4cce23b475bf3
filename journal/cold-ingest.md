# Cold ingest

All figures are measured on an AMD EPYC virtual machine with SHA and VPCLMULQDQ instructions.

**Problem.** A cold router ingested about 4 Gbit/s, all on worker 0. SHA-256, GMAC and page faults were its largest costs.

| Primitive, in the CPU cache | ns per slice | Outcome |
|---|---|---|
| SHA-256, OpenSSL | 1,126 | Kept for single generations. Alone it limits a core to 8.3 Gbit/s |
| SHA-256, ipsec-mb's multi-buffer interface | | It rejects a message of 256 KiB |
| Two interleaved messages, prototype | 629 | Chosen, as own code, because neither library offers it |
| 16 AVX-512 lanes, prototype | 383 | Not built: a generation would wait for 15 others |
| GMAC, OpenSSL 3.0 | 401 | Kept for other processors, and outside the daemons |
| GMAC, ipsec-mb | 108 | Chosen. The library has 12 MB, so librankcast does not link it |

| `cold` on a busy machine, median (range) of 4 runs | Gbit/s per core |
|---|---|
| Before | 2.50 (2.14-3.65) |
| With ipsec-mb and [input moderation](wake-ups.md) | 2.65 (2.13-3.36) |
| Also with pairs and prefaulting | 3.02 (2.40-4.45) |

The primitives predicted 1.3 times. On an idle machine, all changes together give [1.07 times](measurement-sweeps.md#wire-version-2-beside-release-010)
0.1.0 per core, and the hash threads give 1.5 times its rate with 8 workers.

- **Page faults.** On the busy machine, clearing new huge pages took 58% of a cold router's profile, and hashing 11%. A background
  thread takes that time off worker 0, but saves none. Its first version prefaulted the very next page, and worker 0 still had a fifth of
  the clearing; it now skips one page. Page faults are not the whole gap: `cold-evicting` has a quarter of them, and gains only 1.09 times.
- **Pairs form only under load.** A generation never waits for a second one, so a lightly loaded router hashes as before.
- **Address space.** The new threads and the library made a router fail under `ulimit -v` of 256 MiB. Slabs went from 130 to 64 MiB.

## Towards 20 Gbit/s on 8 workers

The goal is not met. In `cold-8` with 4 GB, worker 0 had 7,095 samples of 0.5 ms, and the goal allows 3,200. Each figure is one profile
on a busy machine.

| Cost on worker 0 | Samples | Change | Samples after it |
|---|---|---|---|
| Clearing new pages | 1,256 | Up to 4 threads prefault up to 32 MiB, one huge page each | 118 |
| `memcmp` | 1,166 | A slice tests one stripe's count, the decoder prefetches its slots, and equal content IDs compare inline | 290 |
| The search for requests to move | About 500 | It runs at most once per 30 µs and request | Not profiled |

Our first guesses for `memcmp` were the PIT's keys and a comparison of addresses. The disassembly showed a call for each slice, on 7 counts of
which one had just been written. Such a load cannot use the store buffer, so it probably waits for the payload's stores, which miss the CPU cache.

The second profile showed no gain in rate: 4.8 Gbit/s, against 3.2 to 9.3 in four runs before. The prefault threads then used 10 s of CPU time, probably
because the host had reclaimed the guest's free memory. Reception, GMAC and decoding are still on worker 0, and one of the two origins was nearly
as busy, so both need more threads for the goal.

Alternating runs on the same machine gave 9.1 (8.6-9.2) Gbit/s against 7.1 (7.0-7.1) for `a41a3bf`, three each. The new build also has the later
changes of the transmit path. Three more runs of it alone, just before, gave 4.7 to 8.6.

## Receive threads

The goal is still not met, and this was the second design. These figures are for `cold-8` with 4 GB on idle Zen 3 machines, where ipsec-mb has no
wide GMAC and needs 310 ns per slice. 20 Gbit/s allows 470 ns. Worker 0 took about 950 ns: 31% for GMAC, 11% for `recvmmsg`, and 6% to decode the
repairs of what its socket had dropped.

| Option | Outcome |
|---|---|
| A forwarder, a PIT and upstream faces per worker | Not built. A parent would see 8 flows and 8 sessions of one node, and the cache has one writer |
| Steering one session's Data to several workers | Not built. The loss detector would take their reordering for loss |
| **Two threads read worker 0's socket in turns, check the tags, and pass it ordered batches** (`0a15714`) | Chosen. They get a snapshot of the keys, so they share no state with a session |

| Variant | Gbit/s, each run |
|---|---|
| Before | 8.2, 9.0, 9.8 |
| Receive threads | 10.5, 11.2 |
| ... with `--socket-buffer 64MiB` | 10.6, 14.0; 12.7 without the prefetch of the other core's bytes |
| ... with 32 MiB for that socket by default, and content IDs compared by words | 9.1, 9.8, 13.5, 13.6 |
| ... with 4 origins | 10.1, 10.3, 11.2, 12.3 |
| Alternating: `3e2d03f` | 2.9, 6.0, **6.6**, 7.2, 7.2 |
| Alternating: `97c8f73` | 1.6, 4.1, **9.3**, 12.7, 12.9 |

The first run on a fresh virtual machine is slow, because its host has not backed the memory yet: 2.9 and 4.1. In the run of 1.6, the virtual CPUs waited for the host.
The CPU time per byte is unchanged against `3e2d03f` (3.3 and 3.4 Gbit/s per core in the fast runs), but was 4.1 just before this change. The
threads therefore run only above 2.4 Gbit/s.

What remains:

- Worker 0 takes 560 ns per slice if none of the 8 clients is its own, and each own client adds 100 ns. That explains the two groups of runs.
  About 30% is the protocol's path per packet, 25% the tables per generation, 18% the copy into the decoder and 7% waking other threads.
  Handling a run of packets at once, and copying on another thread, would each save about a sixth (estimated).
- An origin sends about 8.5 Gbit/s on its one thread. A router uses two parents even when it has four, so it cannot exceed 17 Gbit/s on this processor.
- The socket still drops 1 to 16% of the slices, against 4 to 7% before, because congestion control has no signal for a saturated receiver but its queue.

The first version deadlocked when it was destroyed: it stopped its threads one by one, and the first waited for a mutex that a later one held.

## The limits of each thread

On an idle 32-core virtual machine without GFNI, 6 runs that alternate in pairs gave 11.4 (3.8-12.1) Gbit/s, beside 7.4 (3.2-8.5) for `3e2d03f`. Both minima are first runs.
In runs of 13.2 Gbit/s on another such machine, which take 2.4 s, the threads used this much CPU time:

| Thread | CPU s | Its limit in Gbit/s, extrapolated |
|---|---|---|
| The sending thread of each of two origins | 1.9 to 2.2 | 16 |
| Worker 0 | 1.9 to 2.0, or 2.7 to 3.1 in runs of 10 Gbit/s | 16 |
| Each of two receive threads | 1.4 | 23 |

So 20 Gbit/s needs both a faster origin and a faster worker 0. Either alone would gain at most a fifth. No third design was built.
