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

On a second machine with 32 virtual Zen 5 cores, the same scenario takes 21 cores, and the defaults are valid with or without
the changes of the next section: 42.5 Gbit/s with a lag of 4.2, 3.5 and 3.7 ms before, and 3.2, 2.8 and 3.0 ms after, in
alternating runs. The product changed between those builds too, so the difference has no single cause.

Later, the hypervisor withheld more CPU time, and a fourth run was invalid: 13.6 ms at 69 CPU s of steal time. Of 12 further runs with
half the content, only the one with 2 s of steal time was valid, at 3.7 ms. The lag followed the steal time in every build: about
6 ms at 11 to 18 s, and 8 to 29 ms at 28 to 74 s, of about 300 s. `--threads 20` (7.5, 5.0 and 3.5 ms at 17, 4 and 1 s) and nodes at nice 15
(11 to 15 ms at 34 to 44 s) did not change that. A client stays on its thread, so a descheduled core delays all of its clients.
Moving clients between threads was not tried.

## Thousands of clients

6,000 clients at 0.6 Mbit/s made a run invalid. The first guess was the cost of a cache-cold poll. The cause was the default
thread count: it was `run.cores`, so 8 threads were overloaded beside idle cores. With `cores = 32`, the unchanged code had a
lag of 1.2 ms. The emulator is not under test, so its threads now follow the estimated peak load.

Measured on the second machine, with the variants alternating. Each change is compared with the build before it.

| Change | Workload | p99 lag in ms, before | After | Kept |
|---|---|---|---|---|
| Grow the descriptor table before the threads start | 4,000 slow clients on 12 cores | 10.2, 12.9, 13.1 | 7.7, 9.4, 8.4 | yes |
| Reserve packet chunks too, and up to 8 GB | the same | 7.7, 9.4, 8.4 | 5.9, 5.9, 9.7 | yes |
| Skip the client's poll when only its uplink is due | the same | 5.9, 5.9, 9.7 | 7.5, 6.8, 4.6 | no: equal CPU time |
| Huge pages for the heap | the same | 5.2, 7.1 | 8.4, 4.3 | no: equal CPU time |
| The consumer's periodic check every 40 ms, not 10 | the same | 5.2, 7.1 | 10.0, 5.6 | no: 12% less CPU time, but it changes the product |
| Threads by peak load, with the first two rows | 6,000 slow clients, `cores = 8`, on 32 cores | 21.5 | 1.2 | yes |
| Touch each thread's heap in setup, and grow it in steps of 64 MiB | 2,000 clients of 10 Mbit/s start at once, 1 MB | 5.0, 2.4, 1.7 | 2.8, 1.7, 1.5 | yes |
| Start one client per 0.5 ms and thread | three such workloads, one run each | 4.2, 1.3, 2.2 | 3.8, 1.3, 2.8 | no |

On 12 cores, 4,000 clients stay invalid: their handshakes saturate the cores. Touching the reserve adds up to 13 s of setup on a
virtual machine whose memory is not yet backed.

A router's workers followed only its rate. With 6,000 slow faces on one worker, the run was valid and the median stretch
was 1.38. One worker per 1,024 active faces gave 1.14, for 63 instead of 24 CPU s in the nodes (one run each).

**Steal time decides the remaining invalid runs.** The 2,000 simultaneous starts had a lag of 336 ms while the hypervisor
withheld 19 CPU s, and 1.7 ms with the same binary at 0.3 s. `emulator-clients.toml` had 5.8, 2.1 and 2.5 ms at 51, 10 and 16 s of
steal time; the old defaults had 27.8, 26.2 and 25.7 ms. An invalid run now reports its steal time.

5,000 clients of 28 Mbit/s that fetch one generation at the same instant offer 140 Gbit/s. That run is invalid, at 124 ms.

Lag is sampled when a packet enters the send batch, and the batch could wait for the end of a long pass over the timers. It is
now sent at least every 100 us of such a pass.

## Power loss on real files

| Option | Assessment |
|---|---|
| A device-mapper target or a loop device | Needs root |
| An origin inside the testbed's binary, on a write-back file system wrapper | Does not test the shipped program, and does not cover clients |
| `cachestat` to find dirty pages | Needs Linux 6.5, and zeroing an overwritten page destroys synced data |
| `FIEMAP`, zeroing delayed and unwritten extents (chosen) | Unprivileged, and never harsher than a real power loss; misses overwrites and directory changes |

Only the last one was built.
