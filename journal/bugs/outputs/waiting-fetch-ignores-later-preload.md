# A waiting fetch ignored a later preload

`waiting_fetch_ignores_later_preload`, found by an independent model tester (libraries). It downloaded everything at the release.

**Cause.** The preload was listed once, at the start of the fetch.

**Fix.** It is listed whenever a content begins.

**Cost.** One directory listing for each content.

**Test.** `tests/e2e/cases/outputs/waiting_fetch_ignores_later_preload.py`, and `DurabilityTest.FetchUsesAPreloadThatFollowsItsStart`.
