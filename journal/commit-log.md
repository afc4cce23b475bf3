# Committing a directory from a log

An update could install wrong bytes, delete a player's files or stop halfway. docs/installation.md describes the design that replaced it.

## Wrong guesses

| Guess | Counterexample | Now |
|---|---|---|
| A file with mostly intact pieces is damaged, and can be deleted | A 100-byte edit of a 4 MiB save was lost | It is displaced, so a repair keeps a copy of a damaged file |
| Names that differ in one number are one product | `/game/dlc/1002` deleted `/game/dlc/1001` | The files must also show it |
| The files always show it | The random test failed within 25 seeds: a version can rename every file | A channel or `--base` declares it |
| The name suffices for the first product of an output | `/game/dlc/1002` deleted `/game/dlc/1001` again | A name alone never suffices. A stale file costs less than a deleted product |
| A changed executable, or most paths, make one product | Expansions with their own installers, and language packs with three common small files | The common bytes count too |
| Only the installed version's directories can move | A rollback refused a dropped directory with saves behind a link | The record keeps former directories |
| Backups can be beside the staged files | One program that emptied that directory destroyed both versions | `backup/` |
| A recovery can tell an edit from a damaged backup by its path | A rollback had restored the damaged backup, and the next recovery accepted it | `commit.restoring` |
| Only the commit must bypass the kernel's cache | On exfat-fuse, 4 of 550 interrupted commits ended in a conflict that a stale lookup had planned, a directory could not be created, and stale pages hid an edit | Every lookup is uncached, `mkdir` precedes `stat`, and a read evicts FUSE's pages |
| 30 random seeds cover the commit | Five failures in about 15,000 seeds, with the three causes below | Fixed |

- A rollback ran although the log could not be written, and moved a foreign file from a backup path over an intact one.
- After a partial power loss, a logged commit could not be completed. The entry of the staging directory was not synced before the log.
- A repeated recovery removed another spelling of a new directory after the marker was gone.

## Planted bugs

The first failing seed of `RandomUpdateTest.FaultsAtRandomCallsLoseNoFile`, counted from 0:

| Bug | Seed |
|---|---|
| Staged files are not synced; a backup is deleted whatever its bytes are | 0 |
| Renames are not probed; nothing recovers offline | 1 |
| A fixed mode counts as wrong | 2 |
| A changed or missing entry passes the check; a modified dropped file is deleted; a later process does not hash staged files | 3 |
| Every record is of the same product | 6 |
| Links are not probed | 7 |
| Staged files are not read back | 16 |
| Renames by case are not detected | 25 |
| Names are not probed | 58 |
| A failed mode change counts as success | 65 |

## Recovery without the network

About 0.7% of the simulated runs end with a conflict. The test accepts one only if the other program has destroyed both a changed file of
the new version and one of the old version. That stricter check found three avoidable conflicts: an edit after the interruption, a foreign file
at the staged path of an installed one, and a file at the path of a removed directory.

## Cost

`bench/updates/measure_commit.py`, real processes with `--rate-limit 100Mbit/s`, alternating at load averages of 40 to 70 on 32 cores.
Seconds for 50 MB in 5,000 files of 20 kB:

| Variant | `3e2d03f` | With the log | Medians |
|---|---|---|---|
| Serial deletion, ext4 | 8.98, 5.41, 5.28 | 6.20, 5.72, 5.81 | +7.4% |
| Deletion on 8 threads, batches of 512, ext4 | 9.96, 13.59, 12.75, 8.39, 5.53 | 6.59, 7.00, 6.85, 5.98, 5.48 | -34% |
| The same on tmpfs | 4.84, 4.86, 4.59, 4.68, 4.69 | 5.05, 5.13, 5.51, 4.98, 4.86 | +7.7% |
| Batches of 4,096, tmpfs | 4.43, 4.48, 4.48, 4.42, 4.47 | 4.61, 4.71, 4.77, 4.77, 4.87 | +6.7% |

That ext4 volume discards blocks synchronously, so freeing the old files took 1.3 to 9.6 s in both releases, and threads hide it. On tmpfs they gain
nothing. What remains there is 0.3 s of serial work: a second rename and seven `stat` calls per file, and the read-back. Fewer checks would
reach 5%, but each one detects another program's write.

## The probes and checks in detail

| The plan needs | Proof |
|---|---|
| A rename into a directory | A probe file moves there and back. On ext4, XFS, Btrfs, F2FS, tmpfs and overlayfs, a subdirectory with the root's attributes needs none |
| A link | A probe link |
| A name that is long, not ASCII, or invalid on Windows | A probe file with that name |
| An executable bit | A probe file whose mode changes twice. If that has no effect, the bit is ignored on that volume |
| Space | The free space of each volume, in its clusters. The log, its copy, the record and `partial-HASH` count if they have 64 KiB in total. Files of 16 MiB or more are allocated |

After the last write of a staged file, the fetch moves its modification time back by 4 s, so that any later write changes it. At the next sync, one per second, it records
the times, drops the file from the page cache, and reads it back. It compares each piece with the CRC-32C of the bytes that matched the signed hash. A resumed fetch reads a complete file once, in the same way.
One thread starts all reads and writeback, with the files in their order on the disk, and up to 8 threads hash. On FUSE, several threads read at once, which makes a hard disk seek.

A check hashes a file again if its size or times have changed, or if they were in the current tick of the file system's clock at the previous check.
Any failure before the last phase rolls back. A rollback that lacks space deletes the new version's files. A recovery hashes every changed
file, completes the commit if it can, and otherwise rolls back. A first installation is built in `root/`, ends with one rename, and is then checked
once more. If another program has created the output directory by the time of the commit, the files move into that instead.

On NFS and FUSE, which cannot rename without replacing, a hard link replaces the rename. Entries are identified by name and content, never by inode. On a file system that ignores case, a kept
file that can be another spelling of an obsolete one is copied.

Version 1 has `installed` instead of `products`, and no log. Its `index` serves as the record, and its interrupted commits need a fetch. That displaces the files which only `installed` lists, unless the new version has retired their bytes.
A link counts as one of that commit, and is displaced, if it leads to a path of `installed`, or if that list or its target shows that it cannot be a moved directory.
After an interrupted commit of version 1, a published link out of the output stays in place of an empty directory if its target has changed since. Nothing is written through it.
