# Telling a policer's loss from random loss

## Problem

Behind a policer or a short buffer, the only signal is the loss above that of the baselines. At 300 packets/s, a baseline has about 35 packets, so its error is as large as the target.
Traces showed four effects:

- A baseline that was too low lowered the rate without end. One that an overload had raised gave a face two shares.
- After a slowdown, a face needed 14 s to climb from 26 to 1,000 packets/s. That failed the checker's seeds 7700137, 10007392 and 10009263.
- The pull towards the hint faded per loss window. Heavy loss shortens the windows, so it was gone after the first overload.
- A new face at several shares fell into another rate class than its neighbors, and got no hint.

## Options

Simulated, with 50 to 60 tuning seeds per suite. Cells are the p99 of `fair_stretch`, and the bytes beyond headers and random loss. Fetches last about 30 s, at 1 to 20 Mbit/s.

| Change, alone | Private policers | Shared policers |
|---|---|---|
| None | 1.17, 6.3% | 1.33, 9.9% |
| One group for all faces that loss limits (kept) | 1.19, 6.5% | 1.31, 9.9% |
| The pull fades with time (kept) | 1.19, 6.9% | 1.29, 10.6% |
| A longer history of baselines, which a significant change clears (kept) | 1.20, 6.2% | 1.30, 10.0% |
| A prior of 6% instead of 10% (kept, as 5%) | 1.18, 6.3% | 1.32, 9.4% |
| Detect loss while the queue is at its target | 1.17, 6.3% | 1.33, 9.9% |
| A smaller cut under heavy loss | 1.20, 6.8% | 1.34, 10.3% |
| No probes of TCP, in 40 seeds (kept, for faces in a group) | 1.17, 6.2% | 1.30, 8.3% |
| The final design | 1.15, 6.7% | 1.27, 10.0% |

The guess was that probes of other routers and of TCP cause the waste of private policers. They cause 0.4 of 6.5 points. Traces put about half in the overshoot of start-up, which a long fetch does not notice.

## One law for groups and lone faces failed

With one group, a fast private policer among slow ones was pulled down to 40% of its rate. An evolution strategy and about 25 variants by hand then only moved the failure:

| Variant | What failed |
|---|---|
| Growth doubles twice per window for every face | 20 faces at one policer dropped 5.4 to 6.8% (limit 5%) |
| The baseline is half a standard error higher for every face | The same, or with a lower target, 30% random loss left 2 to 40% of the link |
| No allowance for noise | 30% random loss left under 5% of the link in 2 of 8 seeds |

The errors of a group's faces cancel at their bottleneck, so any allowance there is pure overload. A lone face has only its own error. The allowance is therefore one standard error without a hint,
and otherwise grows with the square of the distance above the hint. With that, none of 36 runs with heavy loss fell below 80% of the link, the worst of 36 fast private policers kept 92%,
and the three checker seeds passed 48 timings each.

ECN had two faults of its own. The decayed count of marks never returned to 0, and PIE keeps marking for seconds after its queue has drained.

## Not built

A pulse would concentrate a policer's drops into a few packets, and measure the overload about four times as precisely. But it must be shorter than the bucket, whose size is unknown.
