# A router's report is durable state

## Problem

A router sent each record that the origins lacked once, from its catalog, and the origins kept it in memory. A restart of any node, a reloaded key, the expiry of a log or a slow
router lost it, and `recover-history` then exited 0 with a withdrawn build public again. Ten cases showed it.

`RestoreModelTest` came first. It has three versions, two channels, two keys, a parent and an edge router, and two rounds of changes, backups and restores. Between any two steps it restarts routers or origins,
reloads the trust, restores another backup or kills a recovery, and an `unpublish` can be in flight. **35 of 48 seeds failed** on the old code, and none on the new (simulated).

## What a router keeps

| Option | Result |
|---|---|
| Only the records that the origins lack | Rejected. A router that restarts during the outage does not know yet which those are |
| The disk cache's file of the catalog | Rejected. It is optional, has copied records of any network, and follows the catalog when that forgets |
| **The latest record of every name that a log has shown** | Built. The records are shared with the catalog, and one file per network key saves them |

A sequence number cannot say whether a record has been dealt with, because a recovery outnumbers also what it has not seen. The slot can: it rises with every change, and a recovery passes the slots of the reports that it lists.
Another change with a higher number but no higher slot is therefore a fork, and the router keeps both. That needs no acknowledgement message, and survives every restart.
At first every recovery added a slot, so [a repeated one hid a fork](bugs/restores/repeated-recovery-hides-missed-withdrawal.md). Commands that pass the slot of a fork still end it, which we accept.

The file is replaced whole, with a pause of 100 ms plus 0.1 ms per name. An append-only file would write less, but needs its own parser and compaction.

## When all have reported

| Option | Result |
|---|---|
| A status that each router sends to its parents | Rejected by reasoning. It costs messages at every route change, and a router with routes to runs from before the restore would claim to be complete |
| **An echo that an origin starts on demand** | Built. It needs no distances, names the logs to compare with, and sends nothing in normal operation |

Routers of earlier releases do not answer. We first waited until each of their subscriptions had a checkpoint; one that had moved to another neighbor never did, and the command timed out.
Now such a router counts as loading for 3 s after its last subscription without one. Waiting 3 s for a silent *origin* delayed the retirement of an origin beyond a test's 5 s, so those are left out.

## What the origins do with a report

A report can be a record on its way to a majority, so it counts only if no log has the record or its vote. It then holds back the name's scheduled release or switch, and turns a skip to a new epoch into `recovering`.
Origins that already vote do not stop: a router with the state of a discarded network would cause an outage. They raise the epoch instead, so that the router serves their records.

## Cost

- A router writes the names under embargo to its state directory, as a disk cache already did.
- A skip to a new epoch starts 2 s after the origin's start at the earliest. So does the first scheduled release after a reboot of all origins.
- Stores that are emptied on purpose need `recover-history` even if the routers have restarted, unless the routers' `.heads` files are deleted.
- `restored_origins_block_staged_console` relied on a restarted router forgetting an unpublish. It now deletes the router's file, and checks the same.
