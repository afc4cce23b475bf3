# Pauses of a worker

**Goal:** no routine operation pauses a worker for over 10 ms. It holds with 3,300 consoles, and is missed about once per second and router with 30,000 on saturated CPUs.

Earlier figures came from timing one function, or the response of `/metrics`. `rankcast_worker_pauses_total` now counts the wall time between two waits of each event loop, so it
includes waits for a mutex and for a CPU. All figures are from real processes.

## 30,000 faces

| Cause | Change | By itself |
|---|---|---|
| One worker updated the service order for all: 25 to 30 ms in each round of 131 ms | From 2,000 faces, another thread does it between two rounds. The port's status has its own mutex | 8 workers: 2.7 pauses over 10 ms per second, in one run. Each of the 7.6 rounds per second had one before (inferred) |
| Each worker reads the counts of its faces in each round, with about 10 dependent cache misses per face | `visit_faces()` prefetches them in batches of 32 | One worker with 3,750 faces: 40 and 18 pauses over 5 ms in 5 s, one run each on a busy machine |
| All workers computed their grants under one mutex, at the same time | A shared lock | Not measured alone |
| Three more scans summed the bytes sent, or counted the faces with Interests | Two counters; only remote and waiting faces are visited | About 3% of that worker's profile |

With all of them, 8 workers had 1.4 and 1.8 pauses over 10 ms per second, and 30 and 44 over 5 ms instead of 47. That machine was about 15% slower than the first. No pause exceeded 50 ms.

**A wrong guess.** We expected page-table walks to be much of a scan, but huge pages for the heap changed neither its pauses nor the CPU time.

## The tree of faces

We then kept only the profile's samples from iterations of over 1.5 ms, between two calls of `epoll_pwait2`. **Half of them were in `std::_Rb_tree_increment`.** `ServiceAgent` walked its `std::map` of faces three times per round,
and `OverflowService` once more. The prefetch of the faces could not help, because each node's address comes from the previous node. `FaceMap` keeps the same order in a sorted array.

| | Before | After |
|---|---|---|
| One worker with 3,750 faces on a busy machine, `FaceMap` alone, one run: CPU time of a round | 6 to 10 ms | 2 to 4 ms |
| ... its pauses over 5 / 10 ms in 5 s | 41 / 2 | 2 / 0 |
| 8 workers with 30,000 faces on idle Zen 3 cores, also with `FaceIndex`, 3 alternating runs: pauses over 5 ms in 5 s | 278, 188, 82 | 168, 113, 60 |
| ... over 10 ms; none exceeded 50 ms | 14, 7, 4 | 9, 2, 6 |
| ... Gbit/s | 62, 63, 74 | 70, 65, 62 |
| A [storm of handshakes](handshake-storm.md) on those 8 workers: pauses over 10 ms | 7, 8, 7 | 1, 1, 1 |

With 30,000 faces, the ranges overlap, so only the single worker and the storm show a gain.

**What stands in the way.** A round still takes 3 ms of CPU time on the faster machine, most of it in cache misses on faces, sessions and consoles. With 8 workers, all rounds start together, and nine workers and the updating thread
share 8 saturated CPUs. A lost time slice probably makes the rest of a pause; we did not trace that. Splitting a round over several polls would shorten the first part, but not the second.

## Other operations

| Operation | Pauses over 5 / 10 / 50 ms |
|---|---|
| 5 s of the `release` case, with or without a disk tier; 5 runs | 0 to 3 / 0 / 0 |
| The same, 10 s after a restart with an empty cache; 2 runs | 0 and 7 / 0 and 4 / 0 |
| The unpublish of a small content, beside a full disk index of 4 TiB | 0 / 0 / 0 |
| The unpublish of a content that fills that index, in its first 10 s | 1 / 1 / 0 |
