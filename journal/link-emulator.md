# The link emulator

## Problem

`run` must shape thousands of links at 40 Gbit/s without root, and notice when it is the bottleneck. netem and TUN
devices need privileges. A relay process in front of each client would pass every byte through the kernel twice.

## Design

- Each link end is a UDP socket on its own 127.x.y.z address, so that per-address limits see separate hosts.
- A `hash_sink` client sits directly behind its link model, so its bytes cross the kernel once, with GSO and GRO. It
  gets each packet with the modelled arrival time, so the emulator's batching does not reach its congestion controller.
- The link model uses the kernel's receive timestamp. Lag therefore includes the time in the socket buffer, and a late
  read does not change queueing or loss.
- Processes start through `clone(CLONE_VM | CLONE_VFORK)`. `posix_spawn` cannot set a parent-death signal, and `fork`
  would make the emulator threads take copy-on-write faults at each restart. ThreadSanitizer mistook the parent for the
  child, so that build omits `CLONE_VM`.

## Measurements

The example scenario (7.3 Gbit/s, 102 Gbit) on four 8-core virtual machines, with the variants in rotating order. CPU
time is that of the harness, clients included. Measured on real processes.

| Variant | CPU s on each machine | p99 lag in ms |
|---|---|---|
| 250 us tick; one vector per packet in a deque, with software prefetch | 66.9, 60.1, 62.5, 59.0 | 9.2, 2.5, 10.0, 2.4 |
| Tick of up to 1 ms; packets back to back in 16 KiB chunks; memory touched in setup | 55.6, 46.4, 57.1, 53.8 | 2.9, 1.7, 8.4, 4.1 |
| The same with software prefetch of the next packet (chosen) | 57.5, 41.2, 49.8, 56.0 | 3.3, 1.4, 2.3, 5.8 |

The three changes of the second row were timed only together. Profiles separate two of them: page zeroing took 13 to 16%
of the harness's samples and disappeared, and the store stall in the deque insertion (8%) mostly moved to the link model.
The prefetch gains 4% on average, which is within the noise. The first touch of one huge page took up to 11 ms in a
virtual machine, and that stalls every client of the thread.

What did not help:
- Huge pages for the heap (`glibc.malloc.hugetlb=1`): 61.4 against 60.9 CPU s. The guess that TLB misses mattered was
  wrong.
- 5 or 6 threads instead of 8: 3 to 11% less CPU time, and no less lag.

The remaining profile is flat: 3.2 cores for 7.2 Gbit/s, of which SHA-256 is 21%, the kernel 20%, the link model and
queues 14%, and the comparison with the source 5%. With 6,000 simultaneous clients at 0.6 Mbit/s, nearly every packet
costs one cache-cold poll of a client: 25 us instead of 4.

An overloaded emulator gives wrong figures, not only slow ones: with a p99 lag of 36 ms, the example's p99 stretch was
1.70 instead of 1.06. That is the reason for exit code 3.

## 40 Gbit/s on 32 cores

`scenarios/emulator-capacity.toml` takes about 27 of 32 virtual cores. The table has every run in which the links carried
over 41 Gbit/s. In a dozen other runs they carried 25 to 40 Gbit/s with a lag of 7 to 134 ms; other jobs shared the
machine in most of those.

| Variant | p99 lag in ms |
|---|---|
| Defaults: 32 threads, 2 workers per router | 5.5, 6.8, 7.7, 8.9 |
| `--threads 24` | 6.0, 7.1, 8.3 |
| A scheduler slice of 0.7 ms for the emulator threads, with 32 or 24 threads | 5.2, 6.8, 6.0, 8.4 |
| Daemons under `SCHED_BATCH`, 24 threads | 13.4 |
| `--router-threads 1`, with 32 and 22 threads | 4.2, 3.9 |

Only fewer runnable threads made the run valid. It is not the default, because one worker is near its limit at 5 Gbit/s:
three other runs with that option were invalid, at 26 to 38 Gbit/s. Pinning each emulator thread to a core raised the lag
to 42 ms.

## Power loss on real files

| Option | Assessment |
|---|---|
| A device-mapper target or a loop device | Needs root |
| An origin inside the testbed's binary, on a write-back file system wrapper | Does not test the shipped program, and does not cover clients |
| `cachestat` to find dirty pages | Needs Linux 6.5, and zeroing an overwritten page destroys synced data |
| `FIEMAP`, zeroing delayed and unwritten extents (chosen) | Unprivileged, and never harsher than a real power loss; misses overwrites and directory changes |

Only the last one was built.
