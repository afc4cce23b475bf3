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

## Found on the way

The model tests ran at time 0, so they had never reached a periodic sync. Their executor now advances the time.
The additional calls moved a random I/O error onto the `stat` that locates the state directory. That error selected the wrong directory, and the next update kept stale files. It now fails the fetch.
