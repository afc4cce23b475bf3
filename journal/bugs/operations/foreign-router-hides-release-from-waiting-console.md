# A rejected reply made a router count as current

Case `foreign_router_hides_release_from_waiting_console`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** A waiting console that had moved to a router of another network stayed there, and missed the release. In
`drain_moves_console_to_untrusting_router`, it left a draining router for one that does not trust the publisher, and exited 5.

**Cause.** The fixes of the drain introduced both. They rely on `is_path_current()`, which looked only at the freshness that a reply claims.

**Fix.** A path is current only if its reply was accepted, as a record or as a denial.

**Cost.** A wait whose only router cannot prove its denial counts as an outage, and so ends at `--timeout`.

**Tests.** Both cases. The tester saw each fail 3 of 3 times before the fix.
