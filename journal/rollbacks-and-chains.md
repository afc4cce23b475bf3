# Rollbacks, skipped versions and fixed builds

**Problem.** Only the update from a `--base` had a delta. A rollback of 0 A.D. downloaded 1,396 MB although its update was 133, and a console
that had skipped a version of Wesnoth downloaded 55 MB where xdelta3 needs 17. [performance.md](earlier-measurements.md#release-night) has the present sizes.

## Rollbacks

| Option, compared on paper | Verdict |
|---|---|
| The console keeps the files that it replaces | Doubles its disk space, and does not help a fresh installation |
| The studio publishes the old files again, with the new version as `--base` | The smallest delta, but a publish in the middle of the incident |
| The delta back is a section of the new version | It is lost with the unpublish of that version, which is the reason for the rollback |
| **The delta back is a content of its own, named under the base by a hash of the new version** | Survives that unpublish. It costs a lookup, and the publisher's time for a second delta |

Its name and key follow from the new version's index, so the delta of a build under embargo can be public. The price is that a copied
installation, which has no index, cannot find it.

## Chains

| Option | Verdict |
|---|---|
| A direct delta from every earlier version | Every publish pays for every major update again: a fix of 1 kB stores 150 MB for warzone, and takes 72 CPU s |
| Install each version in turn | Writes every changed file once per version |
| **Resolve each copy of the last delta through the earlier deltas** | Writes only the final files. The download is the sum of the deltas that are still used |

The first option is used for one case: a fixed build inherits the public bases of a base under embargo, because no console can have installed that base.

The first spool kept the delta of a piece whole, so each short copy parsed all of it. That took half of the CPU time of a chain; it is now spooled in blocks.

## Indirect rollbacks, siblings and plain files

Six more cases downloaded 5.1 to 6.1 MB of a 6 MB file in which every 20,000th byte changes: a rollback by two versions, to a plain file or of a copied
installation, a change to a sibling, and a chain or a rollback through an unpublished version. The console knows only its target's name and a hash of its own version.

| Option, compared on paper | Verdict |
|---|---|
| Every version inherits the bases of its base | Solves most, but a fix of 1 kB then stores the previous major update twice more: 197 MB for warzone |
| The console remembers the bases of its version | A single file has no state directory, and the format of the index is fixed |
| `channel set` computes the missing delta | Delays the rollback, or comes after the consoles have started |
| `unpublish` bridges the version that it removes | A cleanup of old names would compress for hours |
| The later version keeps the deltas of an unpublished one | Anyone with the earlier version could rebuild the withdrawn build |
| **Records of about 200 bytes, named under the target, tell the console the next version to pass** | No further delta. A publish has up to 5 more votes, after its own and concurrent |

A withdrawn version must not be served, so only a new delta bridges it. A repeated `publish` adds one, and `unpublish` says when it is needed.

The first planner compared a sibling's route with an estimate of the frames that ignored local chunks. Two builds of one release share nearly all chunks,
and the test downloaded 13.6 MB for an insertion of 3 bytes. The planner now searches the chunks first, for siblings only.

A plain file has no index, so it borrows that of the delta and is installed as a tree with a synthesized layout. Filling its staging file before the
ordinary download was the alternative, but the estimate and the progress would have needed their own code.

A copied installation is found by the hashes of its files at the target's paths. Anyone can compute those for a build that only adds files, so a build under
embargo has no such record.

The promise check found that a rollback failed during an outage of the origins although the router had the whole version: a fetch gave a delta up only while
its router confirmed that it reached them. It now gives up in both cases. It waits longer for a delta that has begun, so that a short outage does not send
every console to the frames. Each further lookup also waited 5 s for a single restarted origin, up to 20 s in all; they now wait 1 s after the first.

## The roofline of applying a delta

The goal was 300 MB of the version per CPU second. The whole process counts, so the delta's own decoding is a small part.

| Cost, measured alone | pak: 521 MB in one file | widelands: 501 MB in 22,002 files |
|---|---|---|
| SHA-256 of the old and of the new bytes, at 1.34 GB/s | 0.78 s | 0.75 s |
| `cp -r` from the page cache | 0.29 s | 1.15 s |
| Roofline if every file changes | 490 MB/s | 260 MB/s |

| MB per CPU second, 3 alternating runs (pak: 8) on a busy machine | firefox | kart | warzone | widelands | pak |
|---|---|---|---|---|---|
| Release `3e2d03f` | 312 to 356 | 325 to 408 | 292 to 298 | 230 to 252 | 281 to 349 |
| With chains, the read-back and the logged commit | 306 to 344 | 281 to 413 | 279 to 303 | 172 to 185 | 155 to 349 |

So nothing was gained, and many small files became slower. In the profile of widelands, the kernel takes 55%, and 20% of the total is in calls for a file's status;
SHA-256 takes 18%, and zstd 2%. Warzone also receives 150 MB from the network.

### Second attempt

Two changes followed, measured in CPU seconds as 3 alternating runs at load averages of 30 to 44:

| | widelands | ScummVM | FreeOrion |
|---|---|---|---|
| Before | 2.93 to 3.06 | 0.96 to 1.06 | 1.04 to 1.08 |
| The scan checks each ancestor directory once; that saves 94,000 of 256,000 status calls | 2.87 to 2.97 | 1.03 to 1.08 | 1.01 to 1.04 |
| ... and any two pieces hash together: 2.33 instead of 1.48 GB/s | 2.71 to 2.82 | 0.91 to 1.02 | 0.94 to 0.98 |

The guess that the status calls explained the loss on widelands was wrong: those of cached directories are cheap. The roofline below counts only the files that
change, and omits the network, zstd and the read-back. Its parts were measured under a similar load.

| | widelands | ScummVM | FreeOrion |
|---|---|---|---|
| `cat` of the old files; `cp` of the changed ones; SHA-256 of both, in CPU s | 0.68; 0.83; 0.24 | 0.04; 0.13; 0.14 | 0.13; 0.19; 0.11 |
| Roofline in MB/s | 290 | 610 | 460 |
| Release `3e2d03f`, 3 runs | 199 to 223 | 148 to 169 | 192 to 204 |
| With both changes, 6 runs | 164 to 190 | 187 to 224 | 166 to 220 |

So the goal is missed on a loaded machine. The roofline prevents it only for widelands, which is also still slower than in `3e2d03f`. No part dominates. In widelands,
status calls take 16%, opens 11%, hashing 14%, renames and unlinks 12%, and `std::filesystem::path` 7%. In ScummVM, whose delta is half of the version, hashing takes 25%, zstd 18% and
page faults 12%. Keeping freed memory, with `MALLOC_MMAP_THRESHOLD_` and `MALLOC_TRIM_THRESHOLD_`, saved 14% there and nothing measurable elsewhere; a library cannot set those for its
launcher. Paths relative to a directory's descriptor remain untried, because they change the platform interface. On an idle machine, 5 runs gave 227 to 242 MB/s for widelands, 216 to 251 for ScummVM and 251 to 272 for FreeOrion.

## The lifetime of a delta, and the fallback to frames

Names of one single file share their deltas, which stay if any of them is published or was released.

An unpublished version breaks the chains and rollbacks through it. The fetch notices that within 2 s, and uses another chain or frames. It does the same if no origin is reachable and its routers lack a delta.
If that delta has begun to arrive, it first waits for half of its `--timeout`.

A rollback also uses frames in these cases:

- A single file has been modified, or is a plain file of less than 2 MiB or 1/32 of the output. A preload of a plain file is always the whole file.
- A directory has lost `OUTPUT.rankcast`, and has been modified, is two versions ahead, or was published under embargo. A fetch of the installed
  version downloads only its index, and restores that state.

A version keeps its generations under *aliases*, named `NAME/.rankcast/CONTENT_ID/INDEX`, so its own name can have about 430 bytes. A rollback delta needs a base whose name has at most 428 bytes, and an indirect rollback 422; `publish` warns otherwise.
`publish` commits them between its upload and its vote. If it is killed in that interval, the `unpublish` of its name or of its base removes them.
`unpublish` removes aliases after it has withdrawn the name. If it loses the origins in between, it exits 0 with a warning; run it again.
A publish fails if its base is unpublished before its vote.
