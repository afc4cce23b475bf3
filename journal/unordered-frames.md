# Frames that arrive in any order

## Problem

Plain files [follow a scarce router](request-order.md), but games are trees. `FrameFetcher` kept the order of a tree, skipped to frames that the fastest scarce
router had, and split each generation among all routers. Thin uplinks therefore carried the same generations. A frame is about 1 MiB of a pack, or 4 MiB of a delta,
and does not align with generations, so the fetcher could not simply pass its generations to the consumer.

## Options

| Option | Why not, or result |
|---|---|
| The consumer selects frames instead of generations | Not built. It would need a second selector, and the end of each frame would be a miss that no router has announced |
| All frames start at once, without a window | Not built. It costs 160 bytes per generation, and nothing bounds the generations of incomplete frames |
| At the memory limit, request the rest of the oldest incomplete frame | Not built. Its last generation belongs to the next frame, so this only moves the end of the run, with a miss and a seek |
| At the limit, drop the oldest generation and return it to the consumer | Not built. It is still cached, so the consumer would select it again at once, for ever |
| **Drop it, and request it again when the rest of its frame has arrived** | Each generation is fetched at most once more for each frame that it belongs to |

When a router first is scarce, the fetcher gives the consumer the generations of all unstarted frames of that content, as one long range. An arrival is an *idle slot*, which the fetcher
already had for generations that two frames share. A frame starts when each of its generations has arrived once, and requests those that were dropped.
That removed the fetcher's own selection, its special window and its limit on the first requests.

Without scarcity the order stays that of the stream. It completes pieces that span two packs early, so an interruption loses less.

## Results

Simulated with `bench/links/sweep_scarcity.py --format tree`, seeds 1 and 2. The cells are the worst console's time over its [fair time](scarce-crowds.md).

| Case | Trees before | Trees now | Plain files, seed 1 |
|---|---|---|---|
| Four thin uplinks | 2.63, 2.59 | 1.21, 1.19 | 1.17 |
| The same, with arrivals over 20 s | 3.04, 2.39 | 1.28, 1.12 | 1.33 |
| Two routers that cache a third of three releases | 1.45, 2.58 | 1.16, 1.19 | 1.21 |
| One such router, with a full uplink | 1.24, 1.63 | 1.15, 1.17 | 1.36 |
| The same with a faster uplink and an idle port | 2.03, 1.86 | 1.53, 1.43 | 1.52 |

On real processes, `bench/updates/measure_thin_uplinks.py` updates three consoles with a delta of 160 MB, through three uplinks of 25 Mbit/s. Old and new ran alternately, on three cores of a busy machine.
No generation was fetched twice, and the peak memory was 52 to 90 MiB before and 55 to 78 MiB after.

| Console | Limit | Before | Now |
|---|---|---|---|
| 200 Mbit/s | 17.8 s | 35.4, 34.8, 38.0 s | 22.1, 21.2, 23.6 s |
| 60 Mbit/s | 22.2 s | 37.9, 35.9, 34.2 s | 28.0, 24.9, 27.9 s |
| 40 Mbit/s | 33.4 s | 41.2, 42.7, 41.0 s | 34.6, 35.5, 35.0 s |
