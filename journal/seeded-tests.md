# Tests that hold for any nearby constants

## Problem

Any change of the congestion controller gives a seed a different trace. With ten random constants changed by 20%, 27 tests failed in at least one of 23 variants, and one in 19.
Other seeds failed as often with the unchanged controller, so the tests had selected the constants that suited seed 1.

## Options

| Option | Result |
|---|---|
| Limits that the worst of 20 seeds meets | They protect nothing: a longer route left 0.7% of the link in 3 seeds |
| The median of 7 seeds | At least 4 runs per test; not built |
| **A sequential test: pass when passed seeds lead by 3, fail when failed ones lead by 5** | Usually 3 runs. Promises are fatal assertions, which hold for every seed |

The seed also sets the phase of the probes, because a link without loss has no other randomness. Ten limits lay near the median, and moved to a goal or a documented limit.
With the mechanism disabled, these tests still fail:

| Disabled | Failing tests |
|---|---|
| The jitter estimate | `LargeJitterIsNotAQueue`, with 6 to 72% of the link. The jitter's term in the target delay alone is not detected |
| The high gain of start-up | `StartupTest`, with 10% |
| Random loss above 10% | `HeavyLossDoesNotCollapseTheRate` |
| The hint, or the loss law | Each `ContentionTest`, with one of the two |
| The competing rate | `SharesAShallowBufferWithCubic`. The deep buffer's shares overlap with and without it |
| The window that follows the paths | `FillsALongFastLossyPath` |
| The budget per range | `WasteBudgetFollowsTheRangeInsteadOfTheContent` |

## What a median does not detect

In 20 seeds, with the controller of `3096176`:

| Case | Seeds | Result |
|---|---|---|
| 40 ms more delay at 100 Mbit/s | 3 | Below 2% of the link 2 s later |
| Two faces behind a queue of eight packets | 3 | One takes over 95% |
| 100 ms of jitter at 100 Mbit/s | 4 | 35 to 45% of the link from 3 to 13 s |

`RANKCAST_SEED_COUNT=20` lists such seeds. The first case was a [fault](bottleneck-probes.md#route-changes), which an assertion for every seed now covers.
