# Epochs in sequence numbers

## Problems

Two black-box cases failed on real processes.

1. A channel stores its target's name and content ID. After `unpublish` and a publish of the same bytes, it served the withdrawn build again.
   Nodes keep only the last record, and a renewed signature or a release also raises its number, so no node could tell those from a new publication.
2. All origins were restored from a backup. The next `channel set` got version 2, and a console that had saved version 3 refused it.

Shipped consoles reject unknown versions of manifests and pointers, so neither format could get a field.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Problem | Why not |
|---|---|---|
| `unpublish` also withdraws the channels | 1 | Not atomic, needs a key for each channel, and ends the wait of launchers that must see the rollback |
| `publish` first rewrites dangling channels | 1 | The same, and a listing for each publish |
| Consoles accept a lower version with a later timestamp | 2 | Shipped consoles and `channel wait --after` stay blocked, and a router can replay an old record if a clock was wrong |
| Every version is a timestamp | 2 | Launchers and operators expect 1, 2, 3 |
| After a restore, the next number is at least the time | 2 | Unsafe. Two publishers can propose different numbers for one step. The loser's vote stays above the winner's record, and a third publisher completes it |
| **Number = epoch and slot** | Both | Paxos runs on the slot, and the epoch is part of the chosen value |

Origins already store, exchange and report their highest ballot round. Raising it to the time in microseconds carries the epoch without a change of
the store format or of any message. Epochs in seconds keep versions below 2^53, which JSON readers represent exactly, until the year 2255.

A network whose stores are all empty looks like a new one, and still starts at version 1.

## Origins without a count

Two pairs of new origins, each connected only by a publisher or a router, look exactly like two networks of two. No protocol lets one pair vote and
not the other, so neither votes until one origin has `--origin-count`. A `--peer` on an origin states the topology, and still starts a network.

## A key that the origins have removed

A router could not infer the removal from absent holders, because those also mean "not copied yet". Routers treated the entry states "damaged" and
"absent" alike, so the first now means "key not trusted", and earlier routers still parse every log. One misconfigured origin must not
empty 600 caches, and one dead origin must not block a revocation, so the rule is a majority.
