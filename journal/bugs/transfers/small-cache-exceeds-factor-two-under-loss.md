# With little memory, 10% loss more than doubled a fetch

An independent model tester (routers) found `small_cache_exceeds_factor_two_under_loss`. Through a router with a 2 MiB cache and a 200 ms access link,
30 MB took 2.24 to 2.48 times their loss-free time. `--window-limit 1MiB` had the same effect.

## Cause

A generation holds its memory for all rounds of repairs, and the first two rounds to a client had no spare slices. Where memory bounds the rate, the
time is proportional to the number of rounds.

## Fix

An Interest has a new flag, *memory-bound*, which earlier releases ignore. A client sets it while its window is full, and a router while misses wait for admission, if
their links have room. A router also applies it to its answers while misses wait for its memory. Each repair then has three spare slices per stripe, as long as no
other slices are queued.

| Variant | Simulated ratio | Ratio of the case |
|---|---|---|
| Two spares in the first round, while a miss waits for memory at that moment | 2.09 | 1.93 to 1.94 |
| The same, also with other slices queued | 2.02 | |
| Three spares in the first round | 1.95 | |
| Two spares, for every answer | 1.87 | |
| **Three spares, until 2 s after a miss has waited for memory** | Below 2 | 1.65 to 1.70 |

The admission queue alternates between waiting for memory and for a slot, so the momentary condition missed many answers.

## Cost

In the case, 6.2 to 6.5% of the received slices add no rank at 10% loss, and none without loss. A fetch with enough memory is unchanged.

## Test

`RouterNetworkTest.LossAtMostDoublesAFetchThroughTheSmallestCache` and `WindowTest.TheSmallestLimitKeepsHalfOfItsRateAtTenPercentLoss`.
