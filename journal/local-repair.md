# Repair without a peer, and verification against the disk

## Problems

- Seed 6001 of the promise check stalled for 30 s: the only live origin had intact data and one flipped bit in a hash page.
- After a failed fsync, Linux marks the pages clean and keeps them. The next attempt of a repair verified those pages,
  wrote nothing, synced nothing and succeeded. Uploads were deleted after such an error, but not if the process died first.
- The scrub read the page cache. On real processes it verified 134 MB of a cached file with 0 bytes read from the device
  (`read_bytes` in `/proc/PID/io`). It now reads 134 MB.

## Rebuilding hash pages

A page is a function of the level below, and its parent verifies the result, so the rebuild runs from the root down.

| Option | Outcome |
|---|---|
| Hash all data, build the tree, compare the root | Not built. One flipped bit would cost a read of the whole content, and one damaged generation would defeat it |
| Per page, from the stored pages below first and from the data last | Chosen. A leaf costs 64 MiB of reads, and an inner page with intact children no data |
| Rebuild before asking peers, or only after they fail | Not built. A peer supplies a missing file at once, but waiting for an absent one is the stall. Both run concurrently, the rebuild in steps of 8 MiB |

If a page and data under it are both damaged, neither the stored nor the computed page verifies. Two holders in that state
could not repair each other, because nodes exchange only verified pages. In each slot where the versions disagree, one is
usually right, so the rebuild searches: every combination up to 32,768 (15 slots), and beyond that every contiguous run of
slots, which covers damaged sectors. Each search hashes at most 270 MB.

Not recoverable without another holder's page: a slot that is damaged together with its own generation (so also a missing
page above damaged data), and scattered damage beyond the search. If that holds for one page on every holder, the content
needs a new publish even if each generation is intact somewhere. That needed an
[exchange of unverified hashes](bugs/stores/damaged-hash-pages-lose-intact-generations.md).

A fetch of 1 GB from the only holder through a cold router, on real processes, one run each on a busy machine:

| Damage to `.hashes` | None | Bit in a leaf | Bit in the root | Second half cut | File removed |
|---|---|---|---|---|---|
| Time | 7.1 s | 6.8 s | 6.1 s | 9.0 s | 9.4 s |

## Two damaged holders

A damaged holder withdrew for up to 60 s. If the remaining holder needed its hash page, both waited, and so did all fetches.
A holder now announces again once all its sources have rejected its repair for 1 s. My first version used the consumer's
`handle_generation_rejected`, which never fires for ranges; the test failed, and the check now reads the next hops' last Nacks.
In simulation, 500 of 500 seeds of `RandomDamageTest` complete a fetch with a 10 s timeout. The suite runs 12.

## Failed syncs

| Option | Outcome |
|---|---|
| Remember the failed generations and write them again | Not built: a restart forgets them |
| Delete the copy | Not built: it can be the last one |
| `POSIX_FADV_DONTNEED` before reading | Not built: it is advisory, and the scrub would evict content that is being served |
| Verify with `O_DIRECT` | Chosen. It needs no state, and leaves the cached pages as a source for the repair |

A restart still cleared the damage gauge until the next scrub, so a marker file now resumes the repair.

Each mechanism was disabled in turn, in simulation:

| Planted bug | Failures among 49 repair tests |
|---|---|
| Transfers verify the page cache | 9, including replications and uploads whose process is killed at the failed sync |
| The scrub reads the page cache | 1 |
| Start-up ignores the marker | 8 |
| A withdrawal never ends early | 1 |

## Cost for `publish`

`bench/publish/publish_benchmark.py --size-bytes 3000000000`, on real processes, alternating. Both origins and other
workloads shared one virtual disk, at load averages of 12 to 44, so only runs of one series compare. Times in seconds:

| Read-back | Series 1 | Series 2 | Series 3 |
|---|---|---|---|
| From the page cache | 7.9, 8.1, 7.7 | 11.9, 7.9, 11.7 | 15.4, 17.6, 10.2, 10.3 |
| Direct, 4 MiB of small pages, on the hashing thread | 15.1, 13.3, 15.5 | 12.1, 12.0, 17.1 | |
| Direct, one huge page, pipelined with hashing and writeback | | 13.4, 10.3, 14.7 | 17.8, 14.5, 10.7, 14.7 |

The median ratio of paired runs was 1.58 for the first direct version, and is 1.16 (0.82 to 1.42) for the second. By itself,
a huge page raised 4 MiB direct reads from 1.0-1.2 to 2.2-4.6 GB/s. The pipeline was not measured alone.

That version allocated a buffer per batch. Reusing them cut the page faults of a 1 GB publish from 121,000 to 26,000; the
cached read-back has 21,000. The effect on time is unknown: the load average was then near 100, where even the cached
read-back took 17 s for 1 GB. Before the reuse, at a load average of up to 116, 6 GB took 55 and 76 s.

Reading freshly written data back from the page cache would remove the cost, and a successful fsync on the writing descriptor
covers that data. The device read stays, because it also finds a lost or misdirected write before the receipt is sent.

## A withdrawal that ended at once

The first version counted its 1 s of rejections from the last progress, not from the start of the withdrawal. After an outage, every new
withdrawal therefore ended within 10 ms, before the routes had changed, and 9 of 200 simulated runs with one damaged origin never completed.
A withdrawal now lasts at least 1.5 s.

## The source of each repair

| Damage | Source of the repair |
|---|---|
| Anything that is still intact in the page cache | The page cache |
| Damaged, truncated or missing hash pages | The stored data or another holder, whichever is faster |
| A hash page over the erased part of an unpublished base | Its second copy, or another holder |
| A record | Its second copy. If both are damaged: memory, another origin or a neighboring router |
| Data | Another holder. Two damaged holders repair in turn |
| Data that only a name of an untrusted key has | Another holder, once the key is trusted again and a read or the scrub finds the damage. The repair of the other names ends without it |
| A hash page and some of the 64 MiB of data under it | The page's intact hashes and the intact data, if they disagree in at most 15 generations or the page's damage is contiguous. Otherwise another holder |
| The same page on every holder | The holders exchange their stored and recomputed hashes, and search their combinations within the same limits |

An origin that lacks the content of an untrusted key copies it from a neighboring origin, if a majority rejects the key or fewer than two others hold it. It counts in the backlog until then, until the name is unpublished, or until all other origins are neighbors and have refused it.
