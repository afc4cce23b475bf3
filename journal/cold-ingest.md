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
