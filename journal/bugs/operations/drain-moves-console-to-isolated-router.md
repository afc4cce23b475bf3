# A regression: a waiting console moved to a router without origins

Case `drain_moves_console_to_isolated_router`, found by an independent model tester (review of the fixes).

**Symptom.** `drain` exited 0, and the console missed the release once the drained router had stopped.

**Cause.** The [fix for waiting consoles](drain-keeps-waiting-consoles.md) asked only for a session.

**Fix.** The new router must have confirmed the name.

**Cost.** While no router reaches the origins, waiting consoles stay, and `drain` exits 3.

**Tests.** The case.
