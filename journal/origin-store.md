# The origin's store and the transfer procedure

## Problem

A receipt must imply a verified, durable copy, whatever came before it: a resumed upload, a killed process, a failed fsync, or
bit rot in a copy that is published again. Publishing 6 GB to two local origins must still take at most twice the time to hash the
file and to write and sync two copies.

## Options

| Question | Chosen | Rejected without building it |
|---|---|---|
| Resuming | Scan the file against the hash tree | A checkpoint bitmap. It needs an fsync per checkpoint and a second crash protocol, and saves no read, because the whole-file SHA-256 must read the prefix anyway |
| Upload, replication, repair | One procedure (`Transfer`) | Refetching only the generation that failed. It is quicker, but misses other damage in the file. The price of the choice is that one bad generation withdraws the holder for a full scan |
| Metadata | One small file per record, replaced by rename | A log, which needs compaction, and in which one corrupt length hides all later records |
| Reads | Open the files and verify the page chain for each read | A cache of descriptors and pages. It would save at most 24 KiB of hashing per 256 KiB, but an open descriptor keeps unpublished content on disk |
| Failed fsync of an upload | Delete the upload | Retrying. Linux can mark the pages clean, so that the scan and the second fsync both pass on data that is not on disk |

## What each overlap gains

Measured on real processes with `bench/publish/publish_benchmark.py`, three alternating runs, on a 32-core VM that other builds
shared. Each variant changes one thing. Values are publish time / reference time.

| Variant | 2 GB on tmpfs | 1.5 GB on disk |
|---|---|---|
| As committed | 1.45 (1.37 to 1.67) | 1.78 (1.61 to 1.81) |
| The publisher reads and computes both hashes on one thread | 2.24 (2.06 to 2.83) | |
| The origin computes the SHA-256 after the transfer instead of during it | 2.51 (2.10 to 2.76) | |
| No early writeback, only the final fsync | | 2.16 (1.91 to 2.39) |

This disk absorbs 3 GB at over 2 GB/s, but 12 GB at about 450 MB/s, so the 6 GB runs are bound by the disk: five runs gave 1.26,
0.79, 0.88, 1.14 and 0.96. Values below 1 are noise of the shared disk. The smaller runs are the harder test. What remains there is
that the upload cannot start before hashing ends, because the content ID names the generations.

The publisher hashes each generation again when it reads it for an origin. That runs on the read threads. Without it, a file that
changes would look like a corrupting neighbor and end in a timeout, not in an error that names the file.

## Faults

Simulated: a fault at each disk operation of a publish, in six modes, with no violation. The check fails when any one of seven fsyncs
is omitted, including those of the store directory and its parent. 5,000 random histories converged.

Measured on three VMs (ext4): both origins lost power within 0.5 s of the acknowledgement, in five publishes of 1 B to 100 MB. Each
origin alone then served all five through a new router. As a control, with `fsync`, `fdatasync` and `sync_file_range` replaced by no-ops,
the publish reported success and both origins lost it. The first attempt at these fetches failed for an unrelated reason: the router
listened on 127.0.0.1 and so could not reach the origins.

## Mistakes in the first version

- It refused to unpublish a manifest with a later timestamp than the tombstone, so a publisher whose clock was years ahead made a name
  permanent. The origin now replies with the timestamp to sign.
- The scrub verified only content. A corrupt record would have been found at the next start, when the copy in memory is gone.
- `purge` deleted content files without a record, which can be a certified copy whose record is corrupt.
- An unpublish with an untrusted key waited the whole timeout for a dead third origin, although two had refused it.
