# Reading the disk tier

## Problem

The disk tier had been timed only on tmpfs. On a host with much memory, a file on disk is served from the page cache
too, so the benchmark now evicts the cache file's pages every 100 ms. The router then read up to a third more than it
served, at half of the disk's speed or less.

The disk is a virtual one with ext4 and 8 MiB of read-ahead, and its host may cache it. With direct reads of 256 KiB,
`dd` gets 13 Gbit/s from it with one process and 18 to 21 with 4 to 16 (one run each). All figures are measured on a busy
Zen 5 machine, as the median (range) of 3 alternating runs, with one worker and 6 GB of content.

## Options

8 clients read the content once, through 1 GiB of memory cache.

| Reads | Gbit/s | Per core | GB read | Kept |
|---|---|---|---|---|
| Through the page cache, 4 threads | 10.2 (8.6-10.5) | 3.1 (2.8-3.1) | 8.0 | |
| `POSIX_FADV_RANDOM` | 9.2 (9.1-10.0) | 3.1 (3.0-3.1) | 6.0 | No |
| `O_DIRECT` | 11.6 (11.6-11.7) | 4.6 (4.4-4.6) | 6.0 | Yes |
| `O_DIRECT`, 16 threads | 15.0 (14.1-17.1) | 4.9 (4.7-5.2) | 6.0 | Yes |
| `O_DIRECT`, 512 MiB of free buffers stay resident instead of 32 | 11.6 (11.6-12.0) | 5.2 (5.2-5.4) | 6.0 | No |

512 MiB of free buffers could exceed the limit on RSS. 64 MiB saved almost no page faults in a freshly started router.

Writes and short generations still use the page cache: it absorbs bursts of writes, and a short generation's buffer is
not aligned. A direct read that returned stale bytes would fail its hash check and be fetched again. The cost of direct
reads is that memory outside `--cache-size` no longer caches the file for them.

## Result

| `bench/router/run --cases` | | `82a5527` | `070e645` |
|---|---|---|---|
| `disk`: 512 MiB of memory cache | Gbit/s | 6.7 (6.7-8.7) | 16.3 (12.8-17.4) |
| | Per core | 2.4 (2.3-2.7) | 5.4 (4.3-5.5) |
| | GB read | 7.1 | 6.0 |
| `disk-paced`: 1 GiB, 250 scattered lossy faces | Share of the links' capacity | 95.8% | 95.9% |
| | Per core | 3.4 (2.8-3.6) | 4.5 (3.9-4.8) |
