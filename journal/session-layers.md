# The session in three layers, and wire version 2

## Problem

`Session` had about 55 methods in three files, and its sender mixed Interest queues with pacing. A second transport
would have had to copy half of it. Wire version 1 dropped a packet with an unknown flag and ended a session at an
unknown frame, so nothing could be added once consoles had shipped.

## Where to cut

| Option | Outcome |
|---|---|
| The transfer layer pushes encoded slices | Not built: one more copy of every byte, and queues that hold payload |
| The transport carries opaque units with a header of their own | Not built: the stripe and the coefficient flag would need a byte, and a recoded packet between nodes already has exactly 1,232 |
| The transport pulls a `SliceBatch` of up to 32 slices, builds it in its own buffer, and later reports a `SliceRun` as delivered or lost | Chosen. One virtual call per batch, and a reliable transport needs no loss reports |

The split reproduced the trace hashes of `scenarios/example.toml` and `scenarios/corruption.toml`. After that check, one rule was
dropped: a Cancel had its own repeat condition, which would have needed a fourth `FrameUrgency`. It now follows that of an Interest.

## How to extend

Type-length-value fields throughout would add two bytes to each field of a Control packet. Version 2 keeps the flags for
today's fields, and adds trailing extension fields that cost nothing while unused. A Hello, Challenge or Confirm grows by one byte.
Only limits that a shipped console must obey became parameters; a router can announce others when clients exist that use them.

A test with an idle timeout of 50 s showed three pings per interval instead of one. The router had derived the expected ping
interval from the client's parameters, took each late ping for a pause of its own process, and withheld the echo. Both ends now use
the router's value.

## Cost

Measured on real processes with `bench/router/measure_router.py --size-bytes 2000000000`, on a 32-core virtual machine whose host had
other tenants. Gbit/s per router core, in three alternating runs.

| Case | Before the split | Split and version 2 |
|---|---|---|
| warm | 17.1, 17.2, 18.6 | 17.1, 17.9, 17.9 |
| paced | 3.76, 4.09, 4.19 | 3.97, 3.89, 4.36 |
| paced-slow | 3.21, 3.66, 3.85 | 3.29, 3.57, 3.96 |
| cold | 4.09, 4.27, 4.31 | 3.90, 3.87, 4.07 |

The cold case was 5 to 10% lower in each pair. A profile showed no cause, and the later comparison with 0.1.0 in
[The later comparison](measurement-sweeps.md#wire-version-2-beside-release-010) did not repeat the difference.

## Trying to win back the paced case

The paced case is slower than in 0.1.0, and was so before the split. Its profile is flat: 46% kernel, 13% copying slices from memory,
8% repairs, and then first touches of each face's state, none above 4%. Two prefetches in `FaceTable::poll` were tried:

| Variant | paced | paced-slow | 200 slow faces on a busy machine, median of 6 |
|---|---|---|---|
| None | 3.44, 2.54, 4.38 | 3.22, 3.59, 4.21 | 2.43 (2.03-2.77) |
| The state of the faces two and three turns ahead | 3.77, 2.48, 4.55 | 3.67, 4.04, 4.12 | 2.52 (1.88-3.43) |
| Also the next face's first three slices | 3.78, 2.54, 5.29 | 3.33, 4.25, 3.73 | 2.50 (2.08-2.99) |

Both may gain a few percent, but that is well inside the spread, so neither was kept. They deserve another try on a quiet machine.

## Back-pressure

A router without `CAP_NET_ADMIN` gets a send buffer of at most `net.core.wmem_max`. When its own interface is the bottleneck, a small
buffer fills and `sendmmsg` returns EAGAIN. Measured with 16 fetches for 5 s through a 200 Mbit/s `tbf` on loopback, three runs:

| `SO_SNDBUF` | Datagrams dropped before, of about 100,000 | With the batch kept and the faces waiting |
|---|---|---|
| 4 MiB | 0, 0, 0 | 0, 0, 0 |
| 208 KiB | 1,992, 1,676, 4,274 | 0, 0, 0 |

The product has no transmit ring; [a prototype](contended-router-cost.md#second-round) gained 9%. `tests/face/transmit_ring_test.cpp` shows that the sending path can fill one in place.
