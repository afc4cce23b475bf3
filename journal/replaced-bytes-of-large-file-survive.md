# Replaced bytes of a large file survive the unpublish of their base

This is what remains of [the bug for small files](replaced-bytes-survive-unpublished-base.md), which a model reviewer listed. The case `replaced_bytes_of_large_file_survive` is an expected failure; this bug is open.

Version 1.1 removes 2 kB from a program of 100 kB, and 1.0 is unpublished. Both origins keep those bytes, and each new installation of 1.1 downloads them. The manual does not promise their erasure: it bounds the unused bytes of kept generations, and those bounds hold.

## The attempt

We treated each changed file as deleted, and the bytes were erased. These are the uploads of a version of 100 MB in 200 files, on real processes, with 100 bytes changed in some of the files:

| Changed files | Now | Without old bytes | The same under embargo |
|---|---|---|---|
| 1 | 0.27 MB | 4.2 MB | 100 MB |
| 10 | 0.53 MB | 27.5 MB | 100 MB |
| 40 | 1.06 MB | 93.9 MB | 100 MB |

Nine tests failed, so we undid it. A second attempt covered only files of which the version keeps no chunk, and failed the two tests of point 3.

## Why no other fix keeps the other properties

1. The unpublish cannot erase the bytes. A generation is coded and verified as a whole, under the signed hash tree of an immutable content, so an origin that changes one byte of it can serve none of it.
   Only the publish of the successor can avoid that generation, and it cannot know whether the base will be unpublished.
2. A public version that avoids the generation must upload the rest of its 256 KiB again, and in fact the frames of 1 MiB that overlap it. `TreeUpdateTest.OlderOrDamagedOutputIsReusedByChunks` bounds the upload of an edit at 100 kB.
   Its edit only inserts bytes, but the old chunk also differs from every new one, and nothing marks which bytes of a chunk are secret. Another layout would not help the bases that are already published.
3. Before a release, nothing may show which data of its base a version drops. The list of kept generations is therefore the same for every edit: it has all of them, which keeps the bytes, or none, which uploads everything.
   `DisclosureTest.PlanIsTheSameWhicheverFramesAVersionDrops` requires both that equality and an upload of less than 5 of 12 MB for a replaced file of 1 MiB, so it excludes the erasure. So does `VersionHasNoKeyOfAnUnreleasedBaseWhoseFileItChanges`.
4. The delta shows the bytes that it changes slightly, unless it has only exact copies. That made the update of small object files 12% larger, and every console would pay such a cost for each program.

To erase such bytes, publish the successor without `--base`.

## Aliases after an interrupted unpublish

An `unpublish` that loses the origins after its vote exits 0 with a warning, and the aliases and deltas stay until the next `unpublish` of any name. An origin cannot remove them itself:
it signs no record, and the aliases of a withdrawn name look like those of its next publish, which precede the vote. [withdrawn-bases.md](withdrawn-bases.md) explains the exit code.
