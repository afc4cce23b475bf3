# One pipeline from the network to the disk

**Problem.** Players wait for "installed". `bench/updates/measure_installation.py` installs 987 MB in 10,504 files, 70% of it in four archives, over 1 Gbit/s with 2% loss. Its hard disk
is a model below real ext4: 80 MB/s and 10 ms per seek or flush, without a cache (`hdd`) or with 1 MB of read-ahead (`hdd_cache`). One pass takes 12.5 s. No real hard disk was measured.
All figures are from real processes, on 3 cores of a loaded machine, one run each unless stated.

| Before, on `hdd` | Seconds | Seeks | Where the time went |
|---|---|---|---|
| Install | 150 | 11,978 | Download and write until 19 s, read-back until 140 s, commit |
| Resume at 90% | 166 | 13,440 | Hash the staged files until 38 s, download, read everything again |
| Update of 367 MB of files | 149 | 12,075 | Hash everything until 123 s, copy, read back |

The disk was busy for 99% of the time, and 80% of that was seeks. Three threads read at their own positions, and small files lie on the disk in the order of their writeback, not of their paths.

## Reading in order

| Option | Defect |
|---|---|
| One thread reads and hashes | One core on an SSD: 1.2 GB/s, and one request at a time for small files |
| One thread reads into buffers, and others hash | Its copy limits a cached file to one core's memory bandwidth, and the buffers cost 4 MiB per thread |
| Detect a hard disk, and choose | `rotational` is wrong for USB enclosures and virtual disks, and there would be two paths to test |
| **One thread sends read-ahead hints, and others read the page cache** | Each file is opened twice more. FUSE drops its pages at each open, so it gets no hints |

Only the last was built (`ReadQueue`). The hints run two batches of 4 MiB per thread ahead, which also gives an SSD a deep queue. Linux truncates each `POSIX_FADV_WILLNEED` to the device's read-ahead
size, so a hint covers 128 KiB. Windows has no hint, so the thread reads into a scratch buffer. Files are sorted by their first block (`FIEMAP`), which makes the order independent of how
they were written.

The same thread starts the writeback, of all pieces that are complete by then. A slow disk thus gets long runs without any constant that describes it.

## Reading back during the download

[An earlier attempt](staging.md) read each batch back during the transfer, and missed a later change: the fetch's own writes hide other writers from the file's times. That argument ends with
a file's last write. Each periodic sync now seals the complete files, and they are read back while the download continues. The commit still compares both times. A single file is read back at the end, as before.
The cost is that a bit which the device flips between a file's read-back and the commit is no longer found. It was never found after the commit.

A resume seals the staged files of full size before it hashes them. That one read then is their read-back.

## Unchanged files

The plan needs to know which files differ, so everything was hashed first. The commit now records a *stamp* of each verified file: 8 bytes of a hash of its path, content and modification time.
A file with a stamp is assumed intact, and is read whenever the disk has nothing else to do. If it is damaged, the update is planned again without stamps, which costs one more pass.
A file that a program has written has another time, so only silent damage takes that path.

| Option for the recorded state | Defect |
|---|---|
| The size, and the record of the installed version | Every edit of equal size needs the second plan, and `--trust-unchanged` would miss it |
| A change time before that of the record | A recovery and an adoption write records without reading the kept files. A copy to another disk loses it |
| Times in `products` | A stored format changes |
| **Stamps in a file of their own** | A writer that restores the time is found only by the read |

An outdated stamp matches no file, so the file needs no sync, no migration and no part in the commit log.

## Before a scheduled release

A preloaded update has no download that could hide the check. A fetch that waits for a scheduled release therefore hashes the installation first (`PrereleaseCheck`), starting early enough for 50 MB/s.
The result must reach another fetch, because `--preload --wait` installs with a second one, so it is a file of stamps that expires 15 minutes after the release. These stamps include the change time,
since no read follows them. A release that is not scheduled gets no such check.

Release 0.5.0 did that by default, so an update could exit 0 with a file that the disk had damaged in those minutes. P1 says that a fetch hashes what it keeps, so the check now serves only `--trust-unchanged`,
where it narrows the trust from the last update to the last minutes. Measured from the release to the exit, for a preloaded patch of 10 MB beside 1 GB of kept files that are not in the page cache, on three cores and a
virtual SSD, alternately:

| Client | Seconds |
|---|---|
| 0.5.0 | 0.16, 0.48, 0.23 |
| Now | 0.57, 0.63, 0.78 |
| Now, with `--trust-unchanged` | 0.27, 0.31, 0.39 |

The cost is one read of the kept files. Extrapolated to a hard disk of 100 MB/s, that is 10 s for each GB.

## What each change gained

| On `hdd`, seconds (seeks) | Install | Resume | Update |
|---|---|---|---|
| Before | 150 (11,978) | 166 (13,440) | 149 (12,075) |
| Ordered reads, early read-back, stamps; built together | 37.6 (933), 33.4 (556) | 25.6 (666) | 29.7 (447), 28.9 (393) |
| + the last 16 pieces wait for those before them | 40.7 (1,139) | | 30.0 (414) |
| + allocate every file of 64 KiB or more before the download; dropped | 31.5 (336) | | 28.6 (355) |
| Instead, allocate each at its first write | 37.7 (930) | | 28.8 (386) |
| **+ write those files back by device offset** | 32.8 (417) | 19.6 (257) | 28.6 (354) |
| Only sequential reads and writes | 25 | 14 | 21.5 |

On `hdd_cache`, the three went from 51, 74 and 48 s to 32.9, 19.0 and 29.2 s. `--trust-unchanged` took 19.5 s for the rollback of that update, in the third row's build. A resume reads a partly written archive twice,
so its time depends on where the kill falls: 1.17 GB of reads in the second row, and 1.00 GB in the last.

The delay of the last pieces made the runs in the archives long in the disk's trace, but did not show in the totals. We had blamed the threads' order for the remaining seeks. The trace showed that ext4 puts each medium file
into any hole that fits, and that a sync writes them in the order of their creation. Allocating all of them first hid that only because the volume was new, and it would have made the space check of a resume wrong on file systems
that allocate nothing. The model has no elevator, so a real disk probably gains less from the sorted writeback.

| On 16 idle cores and an SSD, alternately | Before | After |
|---|---|---|
| Install at 1 Gbit/s, whose download takes 7.2 s; 2 runs | 8.8, 8.9 | 8.4, 8.4; through the shared library 8.7 |
| Install on loopback; 2 runs | 3.0, 3.2 | 2.5, 2.6; through the shared library 3.0, 3.1 |
| A current, cached file of 6 GB; 3 runs | 11.0-11.2 | 0.42-0.43; 0.76-0.81 on 4 cores |
| Install of 16 GB on loopback; 1 run | | 43.5: download until 17.4, read-back until 36.1, commit. Two passes of that disk take 27.6 |

The current file was hashed twice on one thread. Its generations are now hashed in parallel and compared through the signed tree root, which needs no hash page from the network. A differing file of equal size
that has a rollback delta is read once more than before.

## What stands in the way

- **The update on a hard disk takes 1.33 times its passes.** The trace has 2 s for the inodes and directories of 10,504 files, 1.5 s for 525 scattered small files, and 1.3 s for the commit's 58 flushes.
  Changed files that exceed the page cache are read twice, for the plan and for the copy.
- **On an SSD, the tail is the cost per file,** 1.17 times the download. After the last packet, one thread opens each of the last 8,000 files four times (0.75 s), and the commit renames and checks all on one thread (0.45 s; 7 s for 16 GB).
  Fetching the small files first would hide the first part at 1 Gbit/s, but on a slow link it would leave the read-back of an archive for the end, so it was not built.
  The shared library loses 0.3 to 0.5 s more. Its copy of fmt is not optimized, which is a guess at the cause.
- A resume starts its download only after it has read the staged files.

## Publishing

The publisher hashed each generation again when it served it, only to report a changed source; a CRC-32C now does that. Its generation hashes run in pairs, and an origin verifies generations outside its network thread.
For 6 GB to two local origins on one disk, in 3 alternating runs, the publisher's CPU time fell from 28-29 to 19-22 s on 4 cores. The time fell only from 21.1-32.3 to 18.8-20.5 s, and on 16 cores from 18.4-20.0 to 12.8-17.9 s.
The goal of 0.6 times is missed. The content ID includes the SHA-256 of the whole file, so the publisher's serial pass (5.5 s) must end before the upload starts, and each origin's serial pass (5.5 s) follows it. Overlapping the two needs an upload
under a provisional ID. The rest was not profiled on that machine; the two copies on one disk are a likely limit.

## Found on the way

The model tests ran at time 0, so they had never reached a periodic sync. Their executor now advances the time.
The additional calls moved a random I/O error onto the `stat` that locates the state directory. That error selected the wrong directory, and the next update kept stale files. It now fails the fetch.
