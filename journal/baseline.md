# The baseline commit

The tag `baseline` is commit `3eb285b32c38125bb892759f9d9f6d6383406299`: the first on which real processes did the
whole job. `keygen`, `cluster` with two origins and two routers, `publish`, and `fetch` over two paths gave a file
identical to its source. Later versions are measured against it.

It is not a naive prototype. It already has uncoded first slices, the GFNI kernel, UDP segmentation offload and
several workers, because the roofline program showed before any product code existed that they would be needed. The
entries on those choices measure each one by switching it off.

`bench/peers/compare_versions.py` repeats that job with any versions; see [rehearsal.md](../docs/rehearsal.md#beside-earlier-versions).

## Against `ec8ccc5`

Measured alternately on an idle 32-core virtual machine with `bench/router/run` and `bench/links/measure_fast_link`, as the median
(range) of 3 runs.

| Case | Baseline | `ec8ccc5` | Verdict |
|---|---|---|---|
| Warm, Gbit/s per core | 17.5 (16.7-19.4) | 17.2 (15.1-17.5) | No change |
| 2,000 paced faces | 4.3 (4.0-4.3) | 4.5 (4.0-4.7) | The ranges overlap |
| Cold | 2.8 (2.8-2.9) | 4.3 (4.2-4.5) | 1.5 times |
| 300 faces of 50 Mbit/s on one worker | 9.1 (8.3-9.8) | 8.1 (7.7-9.2) | Lower; the ranges overlap |
| 1,000 such faces | 6.7 (6.0-7.4) | 8.3 (7.7-8.7) | 1.2 times |
| One console on 2.5 Gbit/s, AVX2, percent of capacity | 92.9 (90.5-93.0) | 93.7 (93.2-94.3) | Under 1 point |

The gains of [shared wake-ups and overlapped memory reads](router-speed.md), 17% paced and 24% warm on the machine where they
were developed, did not appear on this one.
