# Two gaps in the recovery from lost segmented messages

An independent model tester dropped oversized UDP packets in front of real processes, on a virtual link without delay.

## A new face in a crowd (fixed)

A sender with long bursts turned segmentation off only after 256 consecutive losses, because a full port drops whole bursts. A new face has a small window, and its
timeouts back off, so it needed many seconds to lose that many. The higher limit now applies only after 8 consecutive packets have arrived.

| 30 consoles, 20 MB at 20 Mbit/s, all segmented messages lost, no TCP; 3 runs | Consoles that took over 9 s | Slowest |
|---|---|---|
| Before | 4 or 5 | 17 to 19 s |
| After | 0 | 8 s |

The tests are in `SegmentationValidatorTest`. A card that fails during a session still needs 256 losses.

## A limit on the message size (fixed)

`size_limited_gso_starves_router` passes pairs and drops longer messages. One run each, 100 MB through a cold router:

| Largest packet that passes, bytes | 1,500 | 3,000 | 8,000 | 20,000 | 40,000 |
|---|---|---|---|---|---|
| Time | 1.4 s | 11 MB in 30 s | 3.6 s | 1.9 s | 1.6 s |

The probe is a pair, so it validates this path. Short messages also arrive between the lost ones, which then look like congestion instead of one long run of losses.

`MessageSizeValidator` samples one burst per round trip. A full queue usually passes a part of a burst, and this fault none. After 8 samples that were lost whole, with no delivered one as long, bursts of that length leave unsegmented.
Splitting them at the limit would save CPU time on such a path, but needs a boundary in `SendBatch`. The case's 30 MB now take 1.5 s (real processes on a busy machine, one run).
