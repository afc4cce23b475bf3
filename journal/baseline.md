# The baseline commit

The tag `baseline` is commit `3eb285b32c38125bb892759f9d9f6d6383406299`: the first on which real processes did the
whole job. `keygen`, `cluster` with two origins and two routers, `publish`, and `fetch` over two paths gave a file
identical to its source. Later versions are measured against it.

It is not a naive prototype. It already has uncoded first slices, the GFNI kernel, UDP segmentation offload and
several workers, because the roofline program showed before any product code existed that they would be needed. The
entries on those choices measure each one by switching it off.
