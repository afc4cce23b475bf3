# A router's memory

All figures are measured on real processes, on a 32-core machine with a load average of 25 to 60.

## Mixed object sizes

**Problem.** RSS reached twice `--cache-size`. The budget was right, but it spans two allocators: whole generations come
from the pool, and shorter ones from the heap. glibc returns only the top of its heap, and catalog entries lie between
the buffers. When a large content evicted small ones, the heap stayed resident beside the pool.

`bench/router/measure_mixed_sizes.py` passes 1.2 cache sizes of each object size through a 256 MiB cache.

| Object sizes | Variant | Peak RSS / cache size | Router CPU, s |
|---|---|---|---|
| 120 kB, then 600 MB; 3 runs, side by side | 0.1.0 | 2.03, 2.03, 2.03 | 13.7, 11.1, 12.1 |
| | Both changes | 1.10, 1.10, 1.10 | 13.6, 11.9, 12.3 |
| 600 MB, then 240 kB, then 180 s idle; 1 run | Heap trimming alone | 1.23 | 8.2 |
| | Both changes | 1.19 | 8.4 |

- **Heap trimming.** `malloc_trim` runs after 8 MiB, or 1/32 of the live buffers, of short buffers were freed. Only the
  daemons enable it: the emulator keeps its heap resident on purpose, and a library must not trim its host's heap.
- **No huge pages in a slab with returned blocks.** khugepaged refills the holes of a partly used huge page. I expected
  that to double RSS in the other direction, but it added only 0.04 in 180 s. The change stays because the refill has no
  bound in time. Most of the remaining 0.19 is the pool's constant 32 MiB of free blocks.
- The first workload, 200 kB and then 32 MB objects, showed only 1.32 and would have hidden most of the fault.
- Not built: one pool per buffer size. It needs no trimming, but each of 32 pools would keep the address space of its peak.

## Memory limits

**Problem.** The default cache of 8 GiB ignored limits. Under `RLIMIT_AS` of 512 MiB or 1 GiB, a fetch of 1 GB aborted
the router with `bad_alloc`. Both fetches now complete.

Evicting after a failed allocation was rejected: a cgroup kills without failing one, and under an rlimit any allocation
can be the first to fail. Refusing to start was rejected because a router with a smaller cache still serves. The router
therefore derives its cache size from the limits, and reads them again each second. With cgroup files that state 512 MiB
(a mock, not enforced by the kernel), 2 workers and a disk tier, it chose 352 MiB and peaked at 365 MiB.
