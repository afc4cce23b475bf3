# A staged version and a preload together blocked an installation

`staged_version_and_preload_block_installation`, found by an independent model tester (a review of the fixes). It fitted only without both, and exited
6 at each attempt.

**Cause.** Since the staged version survives a refusal, each of the two checks credited only its own data.

**Fix.** The check for the staged version also credits the preload.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/staged_version_and_preload_block_installation.py`.
