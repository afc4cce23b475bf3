# A regression: a finished prefetch kept its protection

Case `finished_prefetch_blocks_next_prefetch`, found by an independent model tester (review of the fixes).

**Symptom.** For 15 s after `prefetch --all`, the prefetch of another name that fits failed as too large.

**Cause.** A survey's job outlives its command, and [protected](prefetch-reports-cold-router-as-warm.md) its generations.

**Fix.** A complete job is protected only while no job is running.

**Cost.** None.

**Tests.** The case.
