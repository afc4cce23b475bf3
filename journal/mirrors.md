# HTTPS mirrors

A studio that tried 0.4.0 had to keep a second downloader and a second patch format beside rankcast, because nothing could overflow to the CDN
that it already paid for. With no router reachable, a fetch exited 3. [docs/mirrors.md](../docs/mirrors.md) has the design and today's figures.
All figures here are from real processes, on 3 cores of a machine with a load of 60 to 270, unless they say otherwise.

## Where a mirror enters a fetch

| Option | Result |
|---|---|
| A face that turns HTTP bodies into slices | Not built. It needs a false session and a congestion controller above TCP's, and copies each byte through a decoder |
| A second downloader below each output | Not built. Files, trees, deltas and preloads each have their own reader |
| Switch all requests of `FetchJob` between the consumer and the mirror | Not built. Without requests, nothing shows that a router works again |
| **The mirror takes ranges out of the consumer, and returns those that it fails** | Chosen. No output changed. The consumer keeps a part of the window, and its first slice ends the mirror's turn |

The mirror's threads check the hashes themselves, in 30 lines. Passing unverified generations through the consumer would have reused its hash pages, but on the one network thread.

## How libcurl is linked

`librankcast.so` may need only the C and C++ run times. Debian's `libcurl.so.4` loads 30 libraries, and its archive needs GSSAPI, which has no static form.
A private build of libcurl would need source packages in every native build, and would miss the system's security updates. So the platform loads it on
first use. A process without a mirror or a proxy pays nothing, and the ARM64 build needs only the headers. The Windows build compiles `libcurl.dll` (0.9 MB, Schannel) while OpenSSL compiles.

## The format

- One file per content would exceed the object limits of CDNs, and a server that ignores ranges would send up to all of it per request. One file per
  generation would be 400,000 files for 100 GB. Objects of 16 MiB are 6,000.
- One index of all names would be one request, but grows with the catalog, and cannot hide restricted names. So each name has a file.
- The first format put a channel's record and its target's into one file. A token for the channel alone would then have opened the target, so a console now reads two files.
- A publisher identity signs the expiry, not the publisher key, so that the host of the timer cannot publish.
- **Wrong guess:** that the command could list as an anonymous client, which would have hidden embargoed names by construction. Such a listing also hides rollback deltas.
  It lists as a publisher, and `mirror_selection.cpp` filters. A rollback delta from an embargoed version is recognized by its timestamp.
- Encrypting a restricted version's contents with the key of its name would store each base once per successor, and a console asks for a base without its name. The content
  key therefore derives from one secret per restriction and from the content's hashes. The cost: a token also opens the bases of its versions.

## Request sizes and connections

The ratio to the rate of aria2c with 16 connections, for a file, a tree and an update of 20 s at the link's rate, with BBR. Single runs; aria2c itself took 29 to 36 s on the second link.

| Requests | 100 Mbit/s, 100 ms, 2% loss | 20 Mbit/s, 150 ms, 10% loss |
|---|---|---|
| 4 connections, 8 MiB each | 0.92, 0.93, 0.89 | 0.83, 0.60, 0.73 |
| 4 connections, 2 s of each one's rate | 0.97, 0.95, 0.91 | 1.06, 1.10, 1.00 |
| **8 connections**, the same | 0.99, 0.93, 0.91 | 1.15, 1.03, 1.05 |
| 16 connections, the same | 0.99, 0.96, 0.93 | 1.25, 1.17, 1.20 |

The size mattered more than the count. The probable cause is the tail, in which one slow connection still had megabytes to deliver. Eight connections are a compromise with the other users of the link.
With a fixed rate per connection (simulated), the last requests still cost 2 s of 23, so they now also shrink to a ninth of the remainder.

Against nginx with `max_ranges 0`, short requests downloaded 2.6 times a file and 3.0 times a tree. A console now requests whole objects from such a server.

## Where the time goes

A file of 312.5 MB at 100 Mbit/s and 40 ms, with a dead router, takes 27.9 to 28.3 s. The limit is 26.0 s, which is the link's rate less the headers of IP and TCP (computed). The wait for the router is 1 s
of the difference; the rest was not measured separately. A shorter wait would send the first seconds of consoles with a lossy handshake to the mirror.

On loopback, 500 MB take 0.74 to 1.05 s from a mirror alone, and 2.0 to 2.2 s beside a dead router, against 1.4 to 1.8 s for aria2c. There the 2 s for which a fetch waits for a router's newer record
set the time, as they do for a file of 1 kB (0.04 to 0.08 s without a router path). The export copied 625 MB in 2.4 s, and a run without changes took 0.02 s.

## The limit of the wait

It is in the signed record and not in the launcher, so that a studio can change it on the night. A console that uses the mirror keeps its position at the router, which keeps the port full without any change of the router.

The first rule compared only the announced wait with the limit. In a crowd of 68, one console then lost 10.9 s under a limit of 10 s. A full port also costs the fetch's
first second, and the mirror's slow start, so the rule now counts 2 s for those.

## Bugs

- nginx answers a range beyond a truncated file with 416, which the console reported as an unexplained status. It appeared when shorter requests no longer started at offset 0.
- A fetch that waited for a release kept polling its mirror after a router's restart, because only Data ended the mirror's turn.

## Crowds, and what failed

68 consoles of 20 Mbit/s arrive within 90 s, with 4 times the demand of a 60 Mbit/s port and a limit of 10 s. The delay is the time above that of a console alone, 17 s.

| Seed | Other work on the 3 cores | Port | Median, p90 and maximum delay | Above the limit |
|---|---|---|---|---|
| 1, before the 2 s were counted | One download | 98.9% | 2.8, 5.6, 10.9 s | 1 |
| 3 | Compilers and tests | 98.0% | 4.3, 9.0, 15.2 s | 2 |
| 4 | Compilers and tests | 98.9% | 2.8, 5.3, 12.9 s | 1 |
| 2 | Those, and a second crowd | 96.5% | 9.8, 16.6, 19.5 s | 33 |
| 4 | Those, and a second crowd | 95.3% | 15.3, 28.4, 39.6 s | 46 |

The probable cause of the misses, which was not confirmed: a router without enough CPU stops ordering, and then announces no wait. A prototype therefore also counted an equal share
of an overloaded port as a wait, for the part of the link that stays idle. Beside a second crowd, seed 4 then had 4.9, 7.8 and 13.6 s with 2 above the limit, but the port fell to 86.6%, perhaps because eight TCP connections take
the link from the router's flow. With `--service equal` the prototype never used the mirror, and the median delay was 367 s. The runs of a variant with one connection were starved of CPU and are
invalid, so the prototype was not merged. It needs idle cores, and a signal of a full port that `--service equal` sends too.

## The final comparison with aria2c

`sudo bench/peers/run_script bench/peers/measure_https_mirror.py outage|room|crowd` runs real processes and nginx with TLS and BBR behind emulated links, here on 3 busy cores.
The table has the rate of a whole fetch without routers, over that of aria2c with 16 connections: the range of 3 alternating runs, each with 25 s of the link's rate.

| Link | File | Directory | Update |
|---|---|---|---|
| 100 Mbit/s, 40 ms | 0.97-1.03 | 0.98-1.02 | 0.96-0.99 |
| 100 Mbit/s, 100 ms, 2% loss | 0.96-0.99 | 0.94-0.96 | 0.93-0.95 |
| 20 Mbit/s, 150 ms, 10% loss | 1.06-1.29 | 1.01-1.25 | 1.02-1.22 |

Beside a dead router, any fetch takes at least 2 s. Beside one with room, the mirror supplied no byte in 12 fetches on the first and the last link.
