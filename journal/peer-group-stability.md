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

We then guessed that the survivors evict their own shares for that of the failed member. That is a small part.

## Three causes, from traces

We logged each Interest on an uplink, and each cache's owned, pinned and waiting generations per second. All figures are simulated.

**Detours around short queues.** Without any fault, 1.14 to 1.21 copies entered. The hash fills the uplinks unevenly, and an owner with
three generations in its queue sent a reservation to a peer. The peer then fetched the generation too.

| Margin for a detour through a peer | Copies in seeds 1, 7 and 19 |
|---|---|
| 50 ms | 1.14, 1.18, 1.21 |
| 1 s for a move | 1.11, 1.13, 1.15 |
| The same, and 500 ms for a new request | 1.07, 1.08, 1.09 |
| No detours for speed | 1.06, 1.06, 1.07 |

The product uses 500 ms for both. With 1 s for a move, the mean excess of 12 bad seeds was only 0.01 lower.

**Leaks in the pacer.** One router fell from 65 owned generations to 13 within a second. Consoles that fail over send their whole window at once
and as urgent, on a face that had no paced answer yet. Each of those three facts bypassed the pacer. Cache hits bypassed it too, and pinned 10 replicas per console.

| Each row adds to the previous ones | Copies in seeds 52, 56, 60 and 78 |
|---|---|
| The margins above | 2.77, 2.44, 2.35, 2.37 |
| A token bucket, also for urgent Interests and new faces | 2.60, 1.44, 1.57, 1.80 |
| Eight times as many admitted misses (not kept) | 2.52, 1.44, 1.57, 1.80 |
| 0.3 times the backlog per miss and the idle rate | 1.91, 1.39, 1.59, 1.84 |
| Hits are paced too | 1.80, 1.35, 1.62, 1.81 |

Equal variants differ by up to 0.1 in one seed. In eight other groups, with gigabit consoles, uplinks of up to 300 ms or slow peer links, the
final design changes the slowest fetch by -2% to +1.5%.

**A crash cost two shares.** The survivors fetched the share, and the restarted member fetched it again while they evicted it. With five
members or fewer, that alone exceeds the goal. The member with the second highest hash now keeps a generation in its spare memory, and an owner asks it first.

| Design | Excess in seeds 2, 31, 49, 52, 56, 60 and 78 | Of 40 other seeds with a crash, above 1.2 |
|---|---|---|
| No successor | 1.32, 1.49, 1.57, 1.55, 1.18, 1.38, 1.47 | 7 |
| **Successors keep copies, and owners ask them** | 1.26, 1.39, 1.49, 1.49, 1.13, 1.26, 1.46 | 3 |
| Successors keep only what they once owned | 1.22, 1.37, 1.43, 1.47, 1.15, 1.30, 1.41 | |
| Owners ask only an adjacent successor | 1.27, 1.40, 1.51, 1.53, 1.19, 1.30, 1.41 | |

The peer links carry up to 11% more. A miss at the successor is no extra copy, because it then fetches in the owner's place. So there is no
cache-only query and no warm-up timer. Two details came from failures:

- An owner that always asks its successor never uses its own uplink for its own consoles. It stops when the successor is 500 ms slower.
- At the level of the other members, the owner's Interest and the successor's crossed and rejected each other: 1.33 copies instead of 1.15 or less.

A member bypassed an owner for all generations once one of them had waited 4 s. A limit per generation changed nothing in the seeds above, and we first
dropped it. It does matter when the hash overloads one uplink of a saturated ring: 1.07 copies instead of 1.20. Limits that grow along the path gained nothing.

## Results of those changes

On seeds 3001 to 3100, the excess is above 1.2 in 3 rings and at most 1.37, and no p99 stretch is above 1.13. Seeds 1001 to 1100, before the limit per
generation, had 6 such rings, an excess of up to 1.51 and one stretch of 1.28. In each of the 9 rings, the caches that
survive a crash hold at most 1.16 copies, of which about 0.2 are the windows of the consoles. Scattered readers then miss at the rate of the
uplinks for as long as the member is down. Neither the pacer nor the successors can add memory, so we first stopped there.

On real processes, four edges with 35% caches and an uplink outage of 10 s take 1.39 and 1.34 copies, with a p99 stretch of 1.06 and 1.05. Alternating with
them, `3e2d03f` took 5.46 and 5.26 copies, with 2.34 and 2.07. In one more run of each the emulator lagged: 1.91 and 5.16 copies.

## Crashes that leave about one copy

A model with an optimal eviction order showed that memory does not force those misses. With 0, 2 and 4 generations of overhead per console, its excess in
seed 3054 is 0.97, 1.08 and 1.20. The product had 1.38. In the traces, over 90% of the repeated fetches were of generations that no member held. There were two causes.

**The readers were scattered without need.** A console starts at the position of the other readers if the content exceeds the cache. A tree did so from 64 MiB, but
a file only from 128 MiB, and the sweep's file has 114 MiB. One constant of 64 MiB now applies to both.

**Successors evicted the only copies.** In seed 3054, about 40% of the repeated fetches came after the member had returned. The survivors had demoted its share, and evicted
generations that it had not fetched yet as readily as the others. Those now have a retention class of their own, until a router requests them.

| Prototypes, simulated | Excess in seeds 3032, 3054 and 3081 | Mean of 6 hard seeds | Mean / worst of 18 |
|---|---|---|---|
| Before | 1.38, 1.38, 1.23 | | |
| A: an owner always fetches full rank | 1.37, 1.34, 1.23 | 1.30 | |
| Every member does | 1.37, 1.31, 1.19 | 1.29 | |
| A, and C: a full cache keeps one idle decoder | 1.34, 1.34, 1.19 | 1.28 | |
| A, C, the new class, and eviction that ignores the requests behind a reader | 1.28, 1.20, 1.12 | 1.20 | |
| Wrapping | 1.11, 1.11, 0.96 | 1.09 | 1.05 / 1.17 |
| ... and A | 1.09, 1.12, 0.94 | | 1.03 / 1.14 |
| ... and A and C | 1.06, 1.09, 0.94 | | 1.02 / 1.15 |
| **Wrapping and the new class** | 1.07, 1.05, 0.90 | | 1.00 / 1.13 |

A hard seed has a crash of over 6 s that leaves caches for under 1.16 copies. Our first guess was that partial results and idle decoders, which take 6% of such a
cache, caused the excess. A and C show that they do not, and C would endanger moved requests.

Wrapping alone passed seeds 3001 to 3100, but seed 1006 had 1.24. With the new class, none of the 100 seeds from each of 1001, 3001 and 7001 exceeds 1.2. The worst have 1.18, 1.15
and 1.12, and the worst p99 stretch is 1.11. We had not run the last set before; its build also had the bursts of `3090265`.
