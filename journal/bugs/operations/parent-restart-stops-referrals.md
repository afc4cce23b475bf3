# The restart of a parent stops the referrals to its edge routers

Found by an independent model tester, on real processes. It is fixed.

**Symptom.** In 0.5.0, an edge router's only parent was stopped and started. All other nodes had withdrawn the edge's announcement, while the edge showed `is_announced`.
New consoles stayed at the bootstrap router for the 45 s of the test; by the code, that lasts until the renewal, up to 30 minutes.

**Cause.** A face to a `--peer` keeps its ID across sessions, so `Announcer::update_announcement` took the restarted parent for its validator, and sent no claim.
The parent had no entry for which to relay the withdrawal, and the edge does not return an entry to the face that has sent it.

**Fix.** Since `cf0d9a13`, the announcer forgets its validator when that face goes down.

**Test.** The case `parent_restart_stops_referrals`, which fails at `fe78e7ec`, and passes there with `CONTROL=1`.
