# Staging, resume and the end of a fetch

A fetch must resume after `kill -9` or a power loss, check the whole-file SHA-256, and make the output durable.
The 100 MB target counts from process start to exit, so each 70 ms after the last packet costs 1% of capacity.

## What records progress

| Option | Cost | After a power loss |
|---|---|---|
| A bitmap, synced after the data | Two syncs per checkpoint | Refetches everything since the checkpoint, and trusts bytes that it has not read |
| A local table of generation hashes | A second write per generation, and a second format | Refetches a generation if either write is lost |
| **Nothing: compare the data with the signed hash pages** | 8 KiB of pages per 64 MiB on resume | Refetches exactly the generations that differ |

Only the third was built. A resumed fetch has to read all staged data anyway for the whole-file hash, so the first
two would save one hashing thread and no time. The size of the data file says where the scan can stop.

A second file used to pin the content ID. After a name was withdrawn and published again, every rerun then failed until the
user removed that file. The scan makes any staged bytes safe, so the file is gone. For the same reason a switch to other content does
not empty the data file: a stale router that answers first would otherwise cost a resumed fetch all of its data.

Measured: with 4.17 of 6 GB staged, the second run received 1.862 GB of UDP payload for the missing 1.827 GB, and
took 5.6 s on loopback. Five 100 MB fetches with 83 random `kill -9` between them all ended correctly.

One case breaks "what reads back correctly is staged": after a failed fsync, Linux can mark the pages clean, so a
resume would verify them from the cache and its own fsync would succeed. A failed sync therefore empties the file.

The independent promise check found a wrong answer. If a user removed the staging files of a stalled fetch and
started a second one, the first verified its unlinked descriptor, renamed the second one's partial file by path,
and exited 0. The locks had been assumed to tie the path to the descriptor. Their statuses are now compared before and
after the rename, and before each removal.

A kill between the rename and the exit left nothing to resume from, so the same command fetched everything again. An
output of the right size is now hashed first. A different file of the same size costs that pass for nothing.

At first only the commit synced, on the assumption that writeback is enough. No file system promises that, and in the
simulator a power loss discarded everything: stretch 1.31 and 1.36 bytes received per byte, against 1.11 and 1.15 with one
sync per second. On one core of a busy machine, a fetch to ext4 ran at 1.55-1.85 Gbit/s without the syncs and 1.65-1.75 with them.

## Without locks

| Option | Defect |
|---|---|
| Share the file without a lock | The other fetch can write after the hash has passed, or after the rename |
| A lock file created with `O_EXCL` | It survives `kill -9`, and a process ID says nothing on another host |
| Take the file over by renaming it | A running owner keeps writing through its descriptor |
| **A private file, which starts as a copy of the largest other one** | A resume copies the staged data once |

Only the last was built. Removing all other files at the start would let two simultaneous fetches end each other, so a fetch
removes the file that it has copied, and the rest after its commit.

## Reserving space

`fallocate` with `FALLOC_FL_KEEP_SIZE` detects quotas and keeps the size meaningful. Measured at a load average of about 60 on
32 cores, allocating 6 GiB on ext4 took 0.07 s, but 1 GiB on tmpfs took 1.8 s, so tmpfs gets only the free space check. Four alternating
1 GB fetches to ext4 took 3.2-6.2 s with the reservation and 3.4-6.9 s without, which shows no difference. A kill, a resume and
a second output that does not fit behaved correctly on XFS, Btrfs, ext2 and exFAT through FUSE.

## Work after the last packet

Measured with strace from the last write to exit, ext4 on a virtual disk, on a busy 32-core machine; 3 runs each.
Start-up until the socket exists takes 8 to 14 ms in all variants.

| Variant | 100 MB at 130 Mbit/s | 1 GB at 1 Gbit/s |
|---|---|---|
| Hash and sync at the end | 180-211 ms | 1,323-1,349 ms |
| + hash the complete prefix during the transfer | 36-42 ms | 213-268 ms |
| + start writeback per 1 MiB | 11-16 ms | 12-19 ms |
| **Hash and writeback in tasks of 4 MiB** | 19-24 ms | 18-34 ms |

The last row trades 10 ms for CPU: 1 GB at 2.5 Gbit/s took 3.36-3.64 CPU seconds instead of 3.69-3.86, with 20%
fewer wake-ups. The first two attempts at that comparison showed no difference at all, because a failed build had
left the old binary in place; equal wake-up counts revealed it.

In a profile at 2.5 Gbit/s, the generation hashes take 24% of the CPU, the whole-file hash 22%, and writing 15%.
Reading the data back for the hash, instead of keeping it in memory, copies for 2%, and detects lost writes. The
hash tree alone authenticates every byte, but the promise names the content hash, so the first release kept the second pass.

## Hashing once

The signature covers the tree's root as well as the content hash, and two origins check that both agree before a name is published. The second
SHA-256 therefore only detected lost writes and other writers. It also needed the file in order, so a console that starts in the middle and
wraps around hashed up to the whole file after its last packet.

Dropping the pass would lose that detection (`DetectsLostWrites`). Each generation is now read back, in any order, and compared with a CRC32C of
its verified bytes. On an idle machine, `measure_fast_link` with AVX2 takes 0.69-0.72 cores against 0.81-0.84 in 0.1.0 (three alternating runs;
the two builds also differ in protocol and controller). The goal is 0.55. Of the rest, the kernel has 40%, and the generation hashes 31%.

The profile also gives 5% to one `memcmp` of seven ranks per slice. Comparing their sums instead changed nothing (0.64-0.81 cores against 0.67-0.72), so
it probably only waits for the stores of the payload before it.

## Reading back after the last write

Reading each batch back during the transfer missed a bit that changed later. Comparing the file's times between writes cannot replace the
read, because the fetch's own writes change them every few milliseconds. The read-back now follows the last write, on three threads.
Measured for 6 GB on ext4 at load averages of 40 to 65, from the end of the last sync to the exit:

| Pages | Seconds |
|---|---|
| Cached | 0.56, 0.48, 0.74, 0.50, 0.60, 0.51 |
| Evicted every 0.3 s | 2.17, 2.72 |

The fetch therefore no longer releases its pages, although the next section found that useful on one virtual machine.
The first attempt to backdate the modification time had no effect on exfat-fuse: libfuse 2 ignores a call that omits the access time.

## The page cache

On ext4, one core filled only half of a 2.5 Gbit/s link, and 44% of its profile was the kernel clearing new pages. That virtual
machine returns free memory to its host, so each new page faults. Measured with `bench/links/measure_fast_link`, AVX2, as
percent of capacity in 3 alternating runs:

| Variant | That machine, busy | An idle machine that keeps its memory |
|---|---|---|
| Keep all pages | 48-52 | 90.8-94.5, on 0.78-0.89 cores |
| Release them after each sync | 74-82 | |
| Release all but the last 64 MiB | 87-93 | 94.0-94.4, on 0.80-0.88 cores |

So it gains nothing where new pages are cheap. It also keeps a 6 GB fetch from evicting other programs' pages, at the price
that the first reader of the output reads from disk.

## Memory

RSS follows the request window and not the content: 18 MB for 6 GB on loopback. On a 1 Gbit/s path with 200 ms and
5% loss, each generation needs about three round trips, so the window limits the rate (1 GB, measured, 2 runs each):

| Generations | Time | Peak RSS |
|---|---|---|
| 128 | 17.3-18.0 s | 38-39 MiB |
| 168 | 14.0-15.6 s | 44-50 MiB |

The limit is 160, which leaves space below 64 MiB for 16 queued writes and 16 failed decoding attempts.
