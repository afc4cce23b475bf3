# Warming a small patch evicted the live version

An independent model tester (review of the fixes) found this regression of commit `6ee2d80`. The case is `warming_small_patch_evicts_live_version`.

**Symptom.** A patch under embargo that changed only `version.txt` uploaded 60.3 MB instead of 73 kB. Its `prefetch` evicted 29% of the live version from a cache of 1.7 games.

**Cause.** A version under embargo lists all of its base's data or none, and any changed small file made it list none.

**Fix and cost.** We reverted that commit, so [replaced bytes](replaced-bytes-survive-unpublished-base.md) of small files can again survive their base.

**Test.** The case.
