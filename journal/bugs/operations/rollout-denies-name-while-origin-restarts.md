# `rollout` denied a name while one origin restarted

Case `rollout_denies_name_while_origin_restarts`, found by an independent model tester (operator's tools).

**Symptom.** During a rolling restart of three origins, about a fifth of the `rollout` commands exited 4 for a cached name.

**Cause.** [An earlier fix](prefetch-omits-base-while-catalog-loads.md) treated each name as unknown while any log was loading. One log that never
loaded would also have blocked each `prefetch`.

**Fix.** The loaded logs of a read quorum of current origins are enough, because they have each committed record.

**Cost.** None.

**Tests.** The case.
