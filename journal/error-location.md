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
