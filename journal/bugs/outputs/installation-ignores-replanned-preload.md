# An installation ignored the delta that its preload had stored

`installation_ignores_replanned_preload`, found by an independent model tester (releases). It downloaded frames instead.

**Cause.** It chose the broken chain whose index was in the preload, and went to frames when that failed.

**Fix.** An update plans again whenever another delta has turned out to be unavailable, as a preload does.

**Cost.** The installation still takes up to 2 s to notice the broken chain.

**Test.** `tests/e2e/cases/outputs/installation_ignores_replanned_preload.py`.
