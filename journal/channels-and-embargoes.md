# Channels and embargoes

## What a channel is

| Option | Result |
|---|---|
| A copy of the target's manifest under the channel's name | Needs no client change, but keeps serving a withdrawn build, and a release would have to update every channel. Rejected |
| A pointer that the client follows with a second request | One more round trip, and two subscriptions per session. Rejected |
| A pointer that the server follows, as DNS does for a CNAME | Chosen |

The pointer has the target's sequence number. Without it, a router that has the new pointer and an old tombstone of the target would end a running fetch.

The console's saved record is beside the output, not under `$HOME`: a service has no home, and a staging and a production network with one key
would block each other. Each record has its own file, so concurrent fetches need no lock.

## Who holds the key

| Option | Result |
|---|---|
| Only the publisher, which derives it again | No scheduled release without a running publisher, and a lost publisher key loses the content. Rejected |
| Secret shares, two of n origins | With two origins, one lost disk loses the key, and each replacement needs a new sharing. Rejected |
| Every origin, encrypted to its X25519 key in transit | Chosen. Origins are trusted with it; routers are not |

Two clocks are not enough by themselves: an origin that is cut off before a postponement has valid clock samples, and would release at the old
time. The release therefore also needs a read quorum, from a read that started after the release time.

The first version failed every release test, because the record's signature covered the key that an origin adds later.

## Preloading

The index is encrypted, so a client cannot compare its files with it. Loading every referenced content would make an update larger than a first
installation. An unencrypted plan lists each base's delta and the ranges of a first installation instead. A console with a version that is not a base
preloads the latter.

## The cost of waiting

The first run of 2,000 real processes did not reach its release in 300 s, at a load average above 1,000. A waiting process woke 46 times per second,
for path selection, progress and the display, and used 0.47% of a core. It now uses 0.1%.

| Run, on 32 cores shared with builds | p99 until installed |
|---|---|
| 300 processes, 300 kB | 0.58 s |
| 2,000, 300 kB, on one disk, load average about 50 before the run | 12.4 s |
| 2,000, 300 kB, on tmpfs | 7.5 s |
| 2,000, 300 kB, on tmpfs, load average about 115 | Stopped after 90 s |
| 2,000, 10 kB, on tmpfs, load average about 115 | 34 s; 33 s until the key |
| 2,000, 300 kB, on tmpfs, load average 45 | 4.1 s; 4.0 s until the key |

In the 34 s run all processes together got 3.8 cores, and used 140 ms per console, against 19 ms for a start and a preload. Starved clients probably take
their routers for silent and reconnect, but that is not proven. The last three runs had later builds, with router selection.

On idle machines with 8 cores, p99 until the key was still 4.4 to 6.9 s, because the first installations take the cores from the other consoles. Spread over
seven machines with 26 cores, it was at most 0.56 s in each of three runs.

## Unpublishing a channel's target

One reported case expects `unpublish` of a public target to exit 0, and another accepts a warning. A warning would satisfy both, but it comes after every
console has lost the channel, and the requirement is a refusal. Calling a channel live only once a console has fetched it would also satisfy both, but origins
cannot know that: routers answer from their catalogs. The command therefore refuses, and `test_unpublish_of_a_live_target_needs_force` runs the first case with `--force`.

## A key that outlived its withdrawal

We killed an origin at each of 33 file operations of an unpublish and 33 of a publish under embargo, and searched its store for the key's bytes. It kept the key if it
was killed between its vote and the commit, and returned after the unpublish: the tombstone removed only uploads that no vote reserved, and the vote went only once that
tombstone was durable. A vote whose slot the new record closes now reserves nothing. Any record now removes the name's other uploads, because a reused name hides the tombstone.

## Rules for rare cases

If the saved record is damaged, its file name still has the version: a fetch replaces it
with that version or a later one, and exits 3 at an older one.

The publisher derives the key from its private key, the name, the files, the bases, the options and the time of the name's last unpublish. A name that is published again after its unpublish gets a new one, even for the same files. A `publish`
that has started before that unpublish exits 3.

Before the release, nothing shows which data of a base the version drops, because it lists either all of that data or none.
That base is the first which is public, or to which the version only adds paths. The version lists none, and uploads all of its files,
if it deletes a path of that base or of a preceding one, or replaces more than 10% of the stored data.

Under embargo, the check uses the total
size of the files that each delta changes, or of all files. Anyone who can preload can read those totals, which are rounded up by at most an eighth. They omit files that only a hotfix or the player
has changed. An installation that fits only without the preload erases it, and downloads the data again, unless the preload is still downloading. If a full disk cannot even hold the channel's record, up to 8 MiB of the preload make room for it.

A router with an earlier record of a preloaded or staged name is unavailable to a command that would replace that data, unless the origins confirm that record.
