# Locating wrong slices

## Problem

A hash covers a whole generation of 224 slices, and a mismatch discarded all of them. Behind a sole router that corrupts 1.1% of its slices, 8% of
the attempts verified. That was often enough to prevent a timeout, so the fetch downloaded its content about twelve times. Seeds 3006438, 3007267
and 3008954 of `rankcast-testbed check` had not ended after 120 s. At higher rates the fetch failed, although nearly all that it received was correct.

## Options

| Option | Result |
|---|---|
| Fail the fetch sooner | Not built. It gives up on a usable path |
| A hash per stripe | Not built. It changes the content format, makes the hash tree seven times as large, and only moves the problem to 7% |
| Keep the stripes on which two attempts agree | Not built. It at least doubles the download |
| Check slices, and linear dependence (chosen) | See below |

Any 33 correct slices of a stripe are linearly dependent, as vectors of coefficients and payload. An error has 1,171 bytes, so it is almost never
part of a dependency. One Gaussian elimination therefore names the correct slices, with no search over subsets. The consumer asks for 4 more slices
per stripe, up to four times. It does so only if a quarantined hop is in use, because a clean hop replaces a generation in one round trip.

Simulated, 20 MB over 100 Mbit/s and 20 ms, one seed:

| Wrong slices | 0.1% | 1.1% | 10% | 15% |
|---|---|---|---|---|
| Bytes received per content byte | 1.02 | 1.12 | 1.26 | 1.42 |

Two errors at the same offset can cancel each other. The result then fails its hash, and the generation starts again. The first version also failed
on every short generation, because a seed has factors for segments that do not exist.

## The limit

Every method has a rate at which it succeeds just often enough. Corrections therefore stop for 30 s once over a third of them fail, which lets the
fetch time out. Simulated: the three scenarios above with 20 seeds each, and 540 fetches in all. Even at low rates, 40 of them end as unavailable.

| Design | Wrong slices | Runs with a fetch that has not ended | Successful fetches |
|---|---|---|---|
| Discard the generation | 1.1% | 5 of 60 | 79 |
| Corrections, with failures counted per face | 1.1%, 10%, 19% | 0, 0, 0 | 500, 500, 499 |
| The same | 21%, 23%, 28% | 0, 2, 0 | 464, 279, 20 |
| Failures counted per consumer (chosen) | 19%, 21%, 23%, 25% | 0, 0, 1, 0 | 498, 441, 138, 21 |

A slow fetch thus remains possible near 23%. Random scenarios with the rate forced amplified the fault poorly: 1 of 600 failed before the change
and none after it, and none of 600 between 12% and 33%, with the limit or without it.

## Cancelling errors

Seed 9513043 then hit that rate. We first blamed the limit of 16 check slices, but that is only half of the cause. With 11 wrong slices in a stripe, each with one wrong byte,
two share an offset in 28% of the generations (computed). Such a pair has proportional factors in all dependencies, and raises the rank of the dependent slices above 32, so it is now
found and removed. A stripe may use 32 check slices. Until one stripe is corrected the limit stays at 16; without that rule, a router that corrupts everything delayed a timeout by 0.6 s more.
Corrections stop once a fifth of them fail.

Simulated: that scenario with four seeds, 32 fetches per cell. The entries are successful fetches, and the end of the last fetch.

| Wrong slices | 19% | 23% | 26% | 30% | 35% | 37% | 40% | 45% |
|---|---|---|---|---|---|---|---|---|
| Before | 31, 76 s | 5, over 120 s | 0, 86 s | 0, 52 s | 0, 47 s | 0, 48 s | 0, 36 s | 0, 37 s |
| **Now** | 32, 67 s | 31, 67 s | 31, 70 s | 32, 75 s | 31, 78 s | 19, 118 s | 2, 83 s | 0, 42 s |

The slow range has moved to about 37%, and has not disappeared: a fetch that still verifies generations continues. On a link this loaded, it can exceed the checker's 120 s.
Keeping corrections suspended despite later successes did not help (9 successes at 37%, and one fetch over 120 s).
