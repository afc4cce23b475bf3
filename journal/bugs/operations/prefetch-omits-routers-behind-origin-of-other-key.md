# `prefetch --all` missed the routers behind an origin with another network key

Case `prefetch_omits_routers_behind_origin_of_other_key`, found by an independent model tester (operator's tools, by reading).

**Symptom.** During a rotation of the network key, the command exited 0 with one of two routers warm.

**Cause.** The origin dropped the survey, so its parent reported it as silent. A silent origin fails no prefetch, because one that is down must not.

**Fix.** An origin that refuses a neighbor's survey answers with the entry `the network behind NAME`. Naming only its neighboring routers was
rejected: it misses those behind a second such origin.

**Cost.** Until all origins have reloaded, the command exits 3 even if other paths reach every router. `--inventory` decides exactly.

**Tests.** The case.
