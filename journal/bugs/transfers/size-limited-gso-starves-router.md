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

## A limit on the message size (open)

`size_limited_gso_starves_router` passes pairs and drops longer messages. One run each, 100 MB through a cold router:

| Largest packet that passes, bytes | 1,500 | 3,000 | 8,000 | 20,000 | 40,000 |
|---|---|---|---|---|---|
| Time | 1.4 s | 11 MB in 30 s | 3.6 s | 1.9 s | 1.6 s |

The probe is a pair, so it validates this path. Short messages also arrive between the lost ones, which then look like congestion instead of one long run of losses.
A fix probably has to keep a segment limit per face, and compare the loss of messages above and below it. That was not tried.
