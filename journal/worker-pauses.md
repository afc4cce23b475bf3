# Pauses of a worker

**Goal:** no routine operation pauses a worker for over 10 ms. It holds with 3,300 consoles, and is missed about 1.5 times per second and router with 30,000 on saturated CPUs.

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

**What stands in the way.** A round still takes about 5 ms for 3,750 faces. Nine workers and the updating thread share 8 saturated CPUs, so one lost time slice probably doubles it; we did not trace that.
Waiting consoles would have to leave the rounds, which is a change of the scheduler's model.

## Other operations

| Operation | Pauses over 5 / 10 / 50 ms |
|---|---|
| 5 s of the `release` case, with or without a disk tier; 5 runs | 0 to 3 / 0 / 0 |
| The same, 10 s after a restart with an empty cache; 2 runs | 0 and 7 / 0 and 4 / 0 |
| The unpublish of a small content, beside a full disk index of 4 TiB | 0 / 0 / 0 |
| The unpublish of a content that fills that index, in its first 10 s | 1 / 1 / 0 |
