# `prefetch` warmed the previous target of a channel

Case `prefetch_warms_previous_target_of_channel`, found by an independent model tester (operator's tools).

**Symptom.** Directly after `channel set`, `prefetch CHANNEL --all` exited 0 with none of the new version cached, if routers were 150 ms from the
origins.

**Cause.** The request overtook the record, and a router resolved the name from its own catalog.

**Fix.** A job first waits until the catalog has what each reachable origin has announced, as a confirmed lookup does.

**Cost.** One round trip to the origins, and up to 3 s if one hangs.

**Tests.** The case.
