# Replaced bytes survive the unpublish of their base

A model reviewer listed this documented limit as a bug. The case `replaced_bytes_survive_unpublished_base` is an expected failure; this bug is open.

Version 1.1 replaces the 2 kB of a configuration file, and 1.0 is unpublished. Both origins keep the old bytes, and each new installation of 1.1 downloads them, because they share a generation with data that it reuses.
Only a deleted file gets its neighbors packed anew. The manual does not promise the erasure of replaced bytes: it bounds the unused bytes of kept generations, and those bounds hold.

## First attempt: every changed file

We treated each changed file as deleted, and the bytes were erased. These are the uploads of a version of 100 MB in 200 files, on real processes, with 100 bytes changed in some of the files:

| Changed files | Now | Without old bytes | The same under embargo |
|---|---|---|---|
| 1 | 0.27 MB | 4.2 MB | 100 MB |
| 10 | 0.53 MB | 27.5 MB | 100 MB |
| 40 | 1.06 MB | 93.9 MB | 100 MB |

Nine tests failed, among them those that bound the upload of an edit, so we undid it.

## Second attempt: files of which no chunk is kept

It misses a password that is changed in a file of two chunks, and it failed the two tests of point 3 below.

## Third attempt: files of at most 64 KiB

Commit `6ee2d80` treated such a changed file as deleted, and gave deltas only exact copies of it. The case passed, and so did the tests, of which one needed a larger file for its precondition.
These are the uploads of 100 files of 1 MB with a file of 2 kB beside each, on real processes:

| Replaced small files | Now | With that commit | The same under embargo |
|---|---|---|---|
| 1 | 0.12 MB | 3.4 MB | 100 MB |
| 10 | 0.12 MB | 70.8 MB | 100 MB |
| 40 | 0.12 MB | 100 MB | 100 MB |

We took that for a cost of the studio alone, which was wrong. Nearly every build changes a small file, and a tester found three regressions in ordinary releases: [routers evicted the live version](warming-small-patch-evicts-live-version.md),
[consoles preloaded a game twice](fix-of-large-file-repeats-whole-preload.md), and [an update grew fivefold](small-file-enlarges-delta-of-neighbor.md).

We built a refinement in which a version under embargo omits only the data near any small file of its base, which does not show the changed one, and in which a copy ends at a small file. The last two cases then passed, but
the uploads in the table stayed the same, because that base has small files throughout. The manual promises that a version reuses its base's data, and losing that is worse than the bounded remainder. We reverted the commit.

## Why no other fix keeps the other properties

1. The unpublish cannot erase the bytes. A generation is coded and verified as a whole, under the signed hash tree of an immutable content, so an origin that changes one byte of it can serve none of it.
   Only the publish of the successor can avoid that generation, and it cannot know whether the base will be unpublished.
2. A public version that avoids the generation must upload the rest of its 256 KiB again, and in fact the frames of 1 MiB that overlap it. `TreeUpdateTest.OlderOrDamagedOutputIsReusedByChunks` bounds the upload of an edit at 100 kB.
   Its edit only inserts bytes, but the old chunk also differs from every new one, and nothing marks which bytes of a chunk are secret. Another layout would not help the bases that are already published.
3. Before a release, nothing may show which data of its base a version drops. The list of kept generations is therefore the same for every edit: it has all of them, which keeps the bytes, or none, which uploads everything.
   `DisclosureTest.PlanIsTheSameWhicheverFramesAVersionDrops` requires both that equality and an upload of less than 5 of 12 MB for a replaced file of 1 MiB, so it excludes the erasure. So does `VersionHasNoKeyOfAnUnreleasedBaseWhoseFileItChanges`.
4. The delta shows the bytes that it changes slightly, unless it has only exact copies. That made the update of this project's object files of at most 64 KiB 12% larger (646 instead of 576 kB), and every console would pay such a cost for each program.

To erase such bytes, publish the successor without `--base`.

## Aliases after an interrupted unpublish

An `unpublish` that loses the origins after its vote exits 0 with a warning, and the aliases and deltas stay until the next `unpublish` of any name. An origin cannot remove them itself:
it signs no record, and the aliases of a withdrawn name look like those of its next publish, which precede the vote. [withdrawn-bases.md](../../withdrawn-bases.md) explains the exit code.
