# `discard` deleted a running preload

`discard_deletes_running_preload`, found by an independent model tester (updates). The preload downloaded everything, and exited 6.

**Cause.** A preload held no lock.

**Fix.** It holds `preload-lock`, which `discard` takes too. It is not the lock of installations, because `--preload --wait` can run for days beside
those.

**Cost.** A second preload of one output exits 6 while the first runs.

**Test.** `tests/e2e/cases/outputs/discard_deletes_running_preload.py`.
