# Directory trees and updates

A console's links are 95% full, so only fewer bytes shorten its wait. A 1 kB edit of SuperTuxKart cost 737 MB, and a directory could not
be published at all. Sizes below are MB, on the datasets of `bench/updates/fetch_datasets`.

## The model before the implementation

Generations were counted, but no client applied them. Each cell is an update from the previous version / a fresh install.

| Layout | firefox | kart | widelands |
|---|---|---|---|
| One content per version in file order, 1 MiB frames | 79.2 / 106.2 | 367.9 / 627.1 | 214.7 / 430.8 |
| One pack of new chunks per version | 70.5 / 122.7 | 19.4 / 674.1 | 62.7 / 642.6 |
| The same, compacted at each publish | 64.8 / 108.8 | 19.7 / 641.3 | 63.7 / 435.0 |
| Deltas with a zstd prefix | 17.3 | 3.9 | 54.8 |
| Deltas with approximate copies, from one suffix array | 11.5 | 4.2 | 55.3 |

File order fails because scattered changes touch most generations. Compacted packs and approximate copies were built.

## One content per version

The pack, the deltas and the index could be separate contents. One content needs one upload and one vote, and a client fetches ranges of it
anyway. The cost: a referenced content keeps its obsolete delta, and data that is wholly new is stored twice, in the pack and in the delta
(warzone: 351 MB for a pack of about 200).

A table of all chunk hashes takes 0.94 MB for kart, which alone would use up the budget of a small edit. So the index has one hash per MiB of
each file (0.13 MB), and chunk hashes are fetched only when deltas do not suffice. The index of widelands, with its retired paths, still made a
1 kB edit cost 0.82 MB. A patch against the installed index cut that to 0.30 MB; with 200,000 files it is 0.32 MB.

The client decides from hashes of what is on the disk, never from a recorded version. A copied, damaged or half-updated output therefore needs
no separate code, and recovery needs no journal. The cost is one read of the whole output before the download starts.

## Finding matches

One suffix array is serial, and takes 1.9 GiB for firefox. Instead, each 4 MiB segment samples rolling hashes, picks the most similar 32 KiB
blocks among the chunks that the new version has dropped, and searches those with hash chains. The guess was that this would lose several
percent. It gains 4% on firefox, because a chain lets the matcher weigh a match's length against the cost of its seek.

Each row changes the first one: 12-byte seeds at every second byte, chains of 32, a 16 MiB window, one sample per 32 bytes, and a
minimum gain of 6 bytes plus 0.5 per bit of the seek.

| Variant | firefox | kart | Peak MiB, firefox, 32 threads |
|---|---|---|---|
| Start | 11.11 | 4.28 | 2,404 |
| Minimum gain 2 / 12 / 20 | 11.18 / 11.20 / 11.65 | 4.37 / 4.25 / 4.35 | |
| 8-byte seeds | 11.03 | 4.26 | |
| 16-byte seeds at every fourth byte | 11.38 | 4.38 | 1,688 |
| A differing byte costs twice / half an equal one | 11.26 / 11.10 | 4.26 / 4.40 | |
| Window of 8 / 32 MiB | 11.45 / 11.09 | 4.23 / 4.28 | 1,496 / 5,082 |
| 8 MiB segments | 11.16 | 4.24 | |
| One sample per 256 bytes | 11.19 | 4.25 | |
| 8-byte seeds at every byte, chains of 128, gain 2 plus 1 per bit | 10.90 | 4.20 | 4,237 |
| **8-byte seeds, gain -4 plus 1.5 per bit** | 11.00 | 4.17 | 2,636 |

LZMA instead of zstd 19 would save another 6 to 7% (firefox 10.29, kart 3.84 without the index). It was not taken, because it decodes much more
slowly and would be a second compression library in every console.

Independent segments missed new assets that are in several archives: warzone took 153.7 MB, of which 6.7 were repeated chunks. Segments that
run in a second round and copy from the first gave 149.6.

### Programs that the costs were not tuned to

On five other programs, the update of Hedgewars was 1.117 times HDiffPatch's. Each row is one change, in MB of its delta.

| Variant | Delta |
|---|---|
| Start | 4.97 |
| 16 MiB segments, on the guess that zstd lacked context | 4.92 |
| Kept chunks as sources too | 5.04 |
| Seeds at every byte, chains of 128 | 4.99 |
| Minimum gain higher by 10 | 4.65 |
| Drop matches below a gain that trial compression picks for each segment; trials at level 7 / 16 | 4.41 / 4.41 |
| **The trials also vary the cost of a differing byte** | 4.06 |

So the matcher found too much: where literals compress well, a short or noisy match costs more than it saves. Of eight cost models, five won 84 of 91 segments, and
those remain. They add about a third to the CPU time of this publish. Compressing the columns separately, or at level 22, gained at most 0.4%.

Below about 1 MB the index decides the ratio: 1.21 for Neverball. Only the last generation is short, so moving the index before the padding would save it for a console
with the previous index, but cost a copied installation half a generation on average. It stays.

## The client's memory

200,000 files of 2 kB with paths of about 70 bytes, of which a quarter change. The earlier benchmark had short paths, and showed only 113 MiB.

| Peak MiB | Install | Update |
|---|---|---|
| Start | 143 | 160 |
| Entries share their directory; the installed paths are filtered when read and written in blocks; a window of 16 instead of 32 MiB. Not measured separately | 88 | 102 |
| **The index is also written in blocks** | 78 | 91 |

## The client's CPU time

SHA-256 of the old and the new files takes 45%, and the kernel's copies and page allocation 35 to 40%; with 22,000 files the kernel takes 58%. Trusting the size and
change time of a file would save the first hash, but a fetch would then no longer repair bit rot. Hashing several pieces at once would help, and OpenSSL has no interface for it.

## Compaction

A fixed threshold per frame ignores that dropping one frame wastes parts of two generations. The publisher instead minimizes the
repacked bytes under a limit of 1.5% waste, by dynamic programming over each pack and a bisection on the price of repacking.

| Frames of the new pack | kart from two versions back | kart's third content | Fresh install after 30 / 50 versions, to a repack |
|---|---|---|---|
| New and repacked chunks mixed, in file order | 210.0 | 128.3 | not measured |
| **One sequence for new chunks, and one per earlier pack** | 104.7 | 44.8 | 1.035 / 1.045 |
| One sequence for new chunks, and one for all repacked ones | 104.7 | 44.8 | 1.037 / not measured |

After 50 versions, a fresh install exceeds the limit by 3%. The guess was that many sequences make it fetch shared generations twice, but the
third row refutes that. The cause is unknown; chunks that compress worse apart from their neighbors are the next candidate.

The limit is expensive for small, evenly scattered edits. With 100 edits of 20 kB per version, each edit ends up repacking a frame, and a
version stores 97 MB. A limit that grows with the number of packs should cut that, and has not been measured.

## What the interruption test found

It stops an installation at every operation, by a power loss, a kill or a single error. It found that a transient error moved the state
directory into the output, and that a failed removal of a directory was taken for a directory that is not empty. It also found that the
simulated disk could make a rename durable before the earlier removal of its destination.
