# Peer groups under faults

## Problem

After one of four uplinks failed for 10 s, 5.4 to 6.1 copies entered a group with small caches instead of 1.1. Once owners were slow, waiting misses
reserved half of each cache, and the widened windows of consoles pinned the rest. That evicted the owned generations, and kept the owners slow.

## Changes

Misses take memory with their first slice, those of a console with a backlog are paced, replicas are always evicted first, and a member
without an uplink keeps its share. Together they give 1.30 copies and a p99 stretch of 1.04 in that scenario (simulated). Their separate gains were not recorded.

`bench/links/sweep_peer_groups.py` simulates 100 rings. *Excess* is the copies, divided by one copy plus one share per fault.

| | Median excess | Worst | Seeds above 1.2 | Worst p99 stretch | Seeds above 1.25 |
|---|---|---|---|---|---|
| With those changes | 1.02 | 3.38 | 13 | 1.40 | 3 |
| Also with a stable member ID, and a later endpoint selector | 1.02 | 2.50 | 14 | 1.36 | 3 |

## A wrong guess

Most misses have a crash. A restarted router had a new random ID, so two shares moved, and we expected a stable ID to remove those misses.
It did not. We kept it because the other members then fetch nothing again after a short restart, and a disk tier keeps its share.

In each seed above 1.35, the surviving caches hold only 0.9 to 1.5 copies. The survivors probably evict their own shares for that of the failed member.
Treating an inherited share as a replica for a while was not tried.
