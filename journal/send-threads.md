# Serving child routers from several threads

## Problem

Worker 0 owns every face to a node, so a parent sent 14 Gbit/s to its children however many workers it had. The goal was 40 with 8 cores.

## Options

| Option | Outcome |
|---|---|
| A child's face on any worker | Not built. Routing, names and detours use the same face, and run on worker 0 |
| A second, data-only face per child | Not built. It needs a wire change, and the child's consumer would have two faces with one neighbor's share |
| **Worker 0 runs the protocol, and other threads build, seal and send** | No wire change. It mirrors the [receive threads](cold-ingest.md#receive-threads) |

A task owns the source of its slices and a copy of the session's key. A session stays on one thread, and its Control packets follow its Data through
that queue; otherwise they would overtake it and report it as lost. The timestamp is that of the submission, so congestion control sees a busy thread as a queue.
Worker 0 submits only above a load of 10%, and only runs of at least 8 slices.

## Result

20 children on lossless loopback links, real processes:

| | 0.4.0 | Send threads |
|---|---|---|
| 8 CPUs, idle machine, 3 runs: Gbit/s | 14.0-14.8 | 62.7-75.1 |
| ... per core | 14 | 8.7-10.5 |
| ... slowest child / mean | 1.0 | 0.57-0.73 |
| 3 CPUs of a faster, busy machine, one run: Gbit/s; per core | 22.8; 22.8 | 41.3; 16.9 |

A byte costs about 1.5 times as much CPU time, and saturated threads are unfair: each takes a fixed set of children, in the order of their arrival.

## Clients off worker 0

Each client on worker 0 added about 100 ns to the 560 of an ingested slice, and waited for the ingest. From `--threads 4`, worker 0 is therefore an additional thread that
the steering program skips. Removing one of N workers instead would have cost a warm router a quarter of its capacity. Its gain was not measured by itself.

The control plane is still on worker 0, TCP clients still reach it, and the PIT is not sharded. An origin could use the same send threads, but does not yet.
