# A fetch that had waited erased a newer preload

`waiting_fetch_erases_newer_preload`, found by an independent model tester (libraries). It had read a version that was then withdrawn and replaced.

**Cause.** It decided on the version that it had read at its start, and deleted whatever the directory held.

**Fix.** It remembers which versions are withdrawn or installed, and reads the preload again before it deletes one of those.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/waiting_fetch_erases_newer_preload.py`.
