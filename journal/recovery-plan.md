# A recovery gives each name one record

## Problem

The planner had separate paths for stored and reported records. It tested the content only of reported ones, wrote nothing for a lost name, and identified a publication by its epoch. Eight cases showed the gaps.

## The rule

Take the latest record of any source. If no origin has its content, a channel takes its last target that has content, and any other name gets a tombstone. A publication is its content ID and timestamp.
A switch stays unless the channel has a later change.

## The tombstone of a lost name

A plain tombstone would have made a second attempt worse than none. After a recovery with Monday's backup, or on unmounted volumes, the routers would report tombstones for all lost names,
and the recovery of a better backup would import them and delete the content.

| Option | Result |
|---|---|
| No record, as before | Leaves restored votes open, and routers of 0.4.0 serve the name |
| A tombstone without a content ID | It cannot say which publication it ends. With an older one in the backup, a withdrawn build would return |
| **A tombstone with the lost change's timestamp** | Built. Routers keep the lost record beside it, the planner skips it, and an origin keeps that content as an upload |

An unpublish has the time of its command, or the version's timestamp plus one, so the format did not change.

## The fence

A stored recovery epoch turned out to be unnecessary. The round that an origin has reserved already has the epoch, so it refuses older Commits. A command whose session ends plans again, and each of its records names the number that it replaces.
Removals are deferred in memory: after a restart the entries are uploads, and the repeated command defers them again.

## Limits

- A copy that is marked complete is verified first only if a reported change moves a channel to it, or damage is already known, because a whole store can take hours.
  It is lost only if one generation is damaged on all origins. If the later verification finds such a hole in another content, its publish must be repeated.
- The command and the origins must both have 0.6.0. Other pairs refuse each other before the first write.
- A repeated `--at-release` of an earlier release writes a record, so a recovery from an older backup lists that switch as `cancelled`.
