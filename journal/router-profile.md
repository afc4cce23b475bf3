# Where a router's CPU time goes

Measured on real processes on loopback. Unless stated, each figure is one run on a Zen 5 virtual machine whose other cores were compiling.

## The load generator

The earlier one decoded and hashed everything, and scanned all consoles in each loop. The present one runs the real `FaceTable` ahead of the clock, and compares
each slice with a pattern that fits the L2 cache. It serves 4 to 10 Gbit/s per core. It has no `Consumer`, so it cannot see a dependent combination.
Its first version let the TCP consoles bypass the port, where 3% of the consoles took 38% of the bytes.

## The busiest router of a release

One worker with 412 consoles, at 5.0 Gbit/s and 9.8 Gbit/s per core, which is 960 ns per slice. Bursts have 34 slices. The roofline for long bursts is
15 Gbit/s per core, or 620 ns; it was measured on a slower machine, without the loopback's receive side.

| Part | Share | ns per slice |
|---|---|---|
| `sendmmsg` | 22% | 210 |
| Copy from memory, prefetch and checksums | 17% | 165 |
| Repairs | 8% | 75 |
| The protocol: feedback, loss reports, queues, `malloc` | 21% | 195 |
| Deadlines and prefetching faces | 5% | 50 |
| `recvmmsg`, sleeping and waking | 7% | 65 |
| TCP and TLS, for 3% of the bytes | 12% | 115 |
| The loopback's receive side, which a real router does not pay | 8% | 80 |

Without the last row that is 1.4 times the roofline. Eight workers reach 7.0 per core on another, idle machine, where a saturated core gives 8.7.
The goal of 8 for this load is missed there. Below a load of 50%, bursts do not grow, by design.

## With ordered service, and beside nginx

The generator's consoles now declare their demand, and its threads share one port. With a fixed part of the port per thread, a few served consoles would have loaded the parts unequally.
Three runs on 32 idle Zen 3 cores, with the [long bursts of a crowd](crowd-bursts.md):

| | Gbit/s | Per core or CPU |
|---|---|---|
| `release`, 8 workers; about 3,150 of 3,300 consoles wait | 38.7, 38.6, 39.2 | 10.1, 10.1, 11.3 |
| An eighth of it over kernel links, interrupts included | 4.8, 5.2, 5.1 | 8.8, 10.2, 11.7 |
| nginx with BBR on those links, saturated | 4.6, 4.2, 4.2 | 4.6, 4.2, 4.2 |

The ratio is 1.9 to 2.8. It was 3.7 behind slow links, where TCP's segments are short. Ordering leaves 4% of the port unused, so the goal of 40 Gbit/s is missed by that much.
Served consoles get only about 0.88 of the rates that they declare, which uses up the admitted excess of 15%.
With the later admission rule, whose excess is 5%, one worker gave 4.74 of about 5.1 Gbit/s. It gave 5.16 from a cold cache, and 5.10 with half of the content on disk, at 8.5 to 9.4 per core
(one run each on a busy machine, with 600 MB).

## Why a release shows 1 to 4 Gbit/s per core

`rankcast-testbed run` with 50 consoles of fibre and hotspot, two cold edge routers and a core router gives 3.4, for 0.4.0 and now. Its profile is flat. The
figure is low because the routers are mostly idle, and an idle router pays per wake-up, with cold CPU caches:

| Consoles of 5 to 50 Mbit/s on one worker | 4 | 15 | 30 | 100 | 200 |
|---|---|---|---|---|---|
| Gbit/s | 0.08 | 0.25 | 0.52 | 2.0 | 3.8 |
| CPU | 6% | 7% | 17% | 31% | 41% |
| Gbit/s per core | 1.2 | 3.5 | 3.1 | 6.7 | 9.1 |

That is about a tenth of a core, plus one core per 11 Gbit/s. A router that sends 0.2 Gbit/s must therefore show about 2. The metric also counts the
core routers and every router's ingest: the core router alone had 11% of the CPU time.

| Variant in that scenario | Wake-ups per second of the two edges | Gbit/s per core |
|---|---|---|
| Unchanged | 920, 680 | 3.40 |
| Bursts at least 20 ms apart | 750, 520 | 3.39 |
| A slack of 3 ms for every timer | 290, 320 | 3.84 |
| Both | 280, 320 | 3.99 |

We had guessed that the cost is per burst. At this load it is per wake-up, about 80 µs, which is probably also why longer bursts under ordered service saved nothing.
Neither variant is kept. They would save CPU time only while 80% of it is idle, and the full slack [costs drops](wake-ups.md) behind policers and shallow buffers.

## An edge router of the release

One edge router of `write_release.py full --console-factor 1.055`, alone: 157 consoles of the release's mixture fetch 50 MB through a port of 2.64 Gbit/s. Real processes, on five Zen 5 cores of a machine
whose other cores were busy. The router needs 8.7 to 10.9 CPU s for 7.8 GB (7 runs, most of them under `perf`), which is 5.8 to 7.2 Gbit/s per core, and the emulator with its consoles 32 to 37 s.
So the release's 4 Gbit/s per core is not the cost of a full edge router, but a mean with lightly loaded routers and origins. **A router is under a quarter of a run's CPU time.**

At the full port, it sends 267,000 slices per second in 8,700 messages, and sleeps 720 times. One profile, with 1,430 ns per slice beside the roofline's 620:

| Part | Share | ns per slice |
|---|---|---|
| Copy from memory, with its prefetch, headers and checksums | 20% | 280 |
| `sendmmsg` | 19% | 280 |
| The loopback's receive side | 12% | 175 |
| Repairs | 8% | 115 |
| Context switches | 5% | 75 |
| `recvmmsg` | 4% | 55 |
| TCP and TLS | 4% | 55 |
| The protocol and all else; no function has 2% | 28% | 400 |

| Change | By itself | Kept |
|---|---|---|
| `FaceIndex`, an open-addressing table, instead of two `std::unordered_map` | The lookups and their callers fell from 0.027-0.032 of the kernel's samples to 0.012-0.013 (3 alternating profiles). That is 0.8% of the router, and below the noise of its CPU time | Yes |
| [`FaceMap`](worker-pauses.md#the-tree-of-faces) | Tree traversal fell from 0.004 of the kernel's samples to 0.002, or by 0.1% | Yes, for the pauses |
| A source slice prepares no `CombinationBatch` | Two routers on one core at once: 1.07, 1.005, 1.004 and 0.985 times the rate. In the profile, the samples moved to `memmove` | No |
| The GFNI kernel prefetches its next tile, or the whole stripe | One repair from memory: 2.4-2.5 and 2.2-2.3 Gbit/s, against 2.4-2.5. From the cache, 14 and 23% slower (3 runs) | No |
| The AVX2 kernel prefetches 8 slots ahead, or the start of each slot | Within 0.2 Gbit/s of the unchanged kernel, which shared its core (3 runs) | No |

We had guessed that the copy and the repairs wait for memory latency, which a prefetch can hide. They wait for bandwidth: a repair reads 37 KB in 3.9 µs, and that is the 10 GB/s that one core of this machine gets.

A client can select its token and its face ID among many handshakes. With linear probing it would only have to hit a range of slots to slow down everyone's lookups, so `FaceIndex` hashes with a secret seed.

**What stands in the way.** Nothing that keeps the packets and their times the same is worth more than 1%. The larger steps change the design:
[resending a lost segment](slice-coding.md#cost) instead of a combination gained 9%, and a [fixed tick](crowd-bursts.md#options) for all faces harms those behind a policer.

## TCP

12 rate-limited TCP consoles of 412 took 27% of the profile. `SliceRateLimiter` released single slices, each with its own wake-up, TLS record, segment and
acknowledgement. With bursts of 10 ms, `paced-tcp` went from 1.35 to 4.0 Gbit/s per core. That applies only to consoles with a rate limit; others already wrote long bursts.

## Handshakes

| One HMAC, ns | 1 thread | 4 threads |
|---|---|---|
| `HMAC()` | 1,810 | 7,030 |
| A copy of a prepared `EVP_MAC_CTX` | 1,180 | 4,270; the reference counts are shared |
| **One context per face table, with a new key each time** | 670 | 690 |
| ... and the same key | 330 | 330 |

The last row needs a restart without a key, which we did not want to assume of every OpenSSL 3. A `thread_local` context would need a destructor, which the client library must not have.

On 8 idle cores with transfers of 36 Gbit/s, 20,000 handshakes per second lowered them to 4-9 Gbit/s before, and to 22-25 now (3 runs, with the other changes).
p99 of the handshakes is 0.24 s. **Both goals, 10% and 0.1 s, are missed.** A handshake with its name still costs about 300 µs, two thirds of it in the
kernel and 6% in OpenSSL: a console repeats its Hello every 1.5 ms, so about 25 arrive. Fewer Hellos would cost small fetches their factor of 2 in a loss burst.

## Small objects

One core serves 24,700 objects of 16 KiB per second, and 9,100 by name, as before. By name, a message has 1.3 slices and the router receives more packets than it sends slices.
The redundant control packets of small fetches are the cost. It was not changed.

## The disk tier

| Check of a read | Gbit/s per core, `disk` case on tmpfs, 2 runs |
|---|---|
| SHA-256 | 5.6, 5.8 |
| **SHA-256 once per run, then CRC-32C** | 10.4, 10.8 |

A checksum in the index file would also speed up the first read. But it needs a new format, and would trust bytes that a crash or bad memory had damaged before
they were written. The checksum in memory is always of bytes that had the signed hash, and fits the padding of an index entry. Damage that keeps it, one in 2^32,
ends with the first mismatch report.

An unpublish scanned the whole index, 0.4 s for 4 TiB, and then freed every generation of the content in one call. It now marks the content as withdrawn, and frees 512 generations
per poll. With a synthetic full index of 4 TiB, the longest response of `/metrics` fell from 108 and 230 ms to 8 and 11 ms for a file of 1 kB, and from over 5 s to 65 ms
for a content that fills the index. We suspect the growth of the list of unerased slots, which is now reserved; that was not measured again. Reserving the hash table
took the start from 11 to 6 s. Narrowing a partly published content still visits all of its generations at once.
