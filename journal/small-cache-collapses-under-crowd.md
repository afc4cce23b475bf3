# Open: a cache far below 1 MiB per console bounds their total rate

An earlier rehearsal showed it, and an independent model tester (routers) reproduced it as `small_cache_collapses_under_crowd`.
60 consoles at 2 Mbit/s each fetch their own 3 MB through a cache of 5 MiB, and miss the case's deadline of 30 s.

## Cause

A generation stays in memory until its console has received it, which takes 1.1 s at that rate. The cache holds 19 generations, so the 60 × 11.4 generations need
about 40 s (calculated). Without the deadline and with the default timeout, all 60 fetches finished, with a median of 41.6 s and a maximum of 46.1 s (one run).

## Why it is open

The measured time is within 15% of that bound, so no change of the order or of the shedding can meet the deadline. The router would have to exceed `--cache-size`,
or serve parts of a generation that it has not verified as a whole. We built neither.

A third design frees each of a generation's 7 stripes once its only reader has it, which leaves 57% of the memory on average. With the equivalent cache of 9 MiB, the case passes
with a maximum of 27.8 s (one run). That would only move the bound by a factor of 1.75, and needs a copy of each generation under memory pressure, so we did not build it either.

## Test

The case, which is expected to fail.
