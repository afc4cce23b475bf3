# A resumed router relayed a lost log

Case `resumed_router_relays_lost_log`, found by a model developer: three tests of [another fix](lagging-origin-takes-lost-schedule.md) failed although the origin never took the router's record.

**Symptom.** A router was paused during one restore of all origins, and resumed while one origin was down. A lost publication replaced an acknowledged release on all origins, so the name was under
embargo again. `968c958` fails too.

**Cause.** A resumed router advertises its old routes until its neighbors count as silent. An origin that is up ends the old session at once; one that is down does not. The other origins subscribed to the log of that
earlier run, and the rules against lost records apply only to records outside the logs. The router itself kept the lost record, because it retires a log only while all origins are up.

**Fix.** An origin opens the log of a run only if that run is its neighbor, or has signed an answer to its query. An answer about a content does not count, because routers give those from their copies.
A catalog forgets a record that only unreachable origins have, if the record of a reachable one [proves its loss](lost-republication-overrides-release.md).

**Cost.** An origin starts to copy the log of an origin that is not its neighbor one round trip later.

**Limit.** After two restores within an hour no record proves the loss, so the router shows its lost record until all origins are up.

**Tests.** The case, which fails without either half, and `LostRecordTest`.
