# A restored origin ignored a router's release

Case `restored_origin_ignores_release_from_router`, found by an independent model tester (a check of a fix).

**Symptom.** At any time after one restore of all origins, a lone origin that had missed a `release` ignored a router's record of it, so the name was under embargo again.

**Cause.** The [first rule against lost records](second-restore-revives-lost-schedule.md) matched every successor of a name that had kept its epoch. Its cost was judged only for scheduled releases, which need a read quorum.

**Fix.** The rule exempts releases.

**Cost.** After two restores within an hour, a lost release wins over a later postponement. Its key has been public.

**Tests.** The case.
