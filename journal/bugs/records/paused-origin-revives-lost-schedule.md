# A paused origin revived a lost schedule

Case `paused_origin_revives_lost_schedule`, found by an independent model tester (a check of a fix).

**Symptom.** After two restores within an hour, one origin that had missed a postponement took a router's lost schedule, and the build became public early.

**Cause.** The [second version of the rule](second-restore-drops-withdrawal-at-routers.md) held only for names that an origin had itself committed in its run. One origin that takes a record spreads it to all.

**Fix.** The default is reversed: the rule holds for every manifest except those of the backup with which the origin has started. In doubt, an acknowledged change thus wins over a lost one.

**Cost.** None.

**Tests.** The case. It stops the origin instead of pausing it, which needs no wait for the routes, and restarts another one after the postponement.
