# `prefetch` listed a version's parts from a partial catalog

Case `prefetch_omits_base_while_catalog_loads`, found by an independent model tester (operator's tools).

**Symptom.** A router that had just restarted counted as warm with 6% of a version.

**Cause.** The job listed the aliases as soon as the version's own record had arrived.

**Fix.** `prefetch` and `rollout` treat a name as unknown while a log is loading.

**Cost.** Both wait for the logs of a [read quorum](rollout-denies-name-while-origin-restarts.md).

**Tests.** The case.
