# Which request goes upstream next

All figures are simulated with payload bytes omitted, seed 1.

## Problem

Contents took equal turns. A patch that 30 consoles waited for got a thirteenth of two 200 Mbit/s uplinks beside 12 titles with one
console each. A small object waited for a turn, and then behind a full request window, in every tier.

## Design

**Weights.** Weighted fair queueing over contents, by the number of faces that wait. Consoles behind the first one hit the cache and
are not counted, which looked like a flaw. It corrects itself: while the first is slowed, the others catch up and start to wait.
Counting all readers would need shared counters on the hit path.

Square roots of the counts would protect small titles more, but give that patch 31% of the uplinks where it needs 34% (computed).
Instead an eighth of the total weight is added in equal parts.

**Small objects** skip the window and are sent as urgent. Each tier knows the size from the manifest, so no flag is needed and a client
cannot claim priority. Each slice that starts in turn permits one such slice, so they cannot starve the rest.

| Case | Equal turns | Now |
|---|---|---|
| p99 stretch of the patch, 200 Mbit/s uplinks | 4.21 | 1.13 |
| The same with 30 titles and 1 Gbit/s uplinks | 2.05 | 1.13 |
| `scenarios/small-objects.toml`, p99 | 581 ms | 219 ms |

The first two rows have no small object, and the last has equal weights, so each shows one change alone. The other titles pay little:
the uplinks carry the same bytes, and the patch only finishes earlier.
