# A preload waited for an unpublished delta

`preload_waits_for_unpublished_delta`, found by an independent model tester (releases). It exited 3, and so did each rerun.

**Cause.** One required frame of a content made all its generations required, including an optional delta.

**Fix.** Each generation is required only if a required range covers it.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/preload_waits_for_unpublished_delta.py`.
