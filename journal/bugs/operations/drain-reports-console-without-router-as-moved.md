# A regression: a dead path counted as another router

Case `drain_reports_console_without_router_as_moved`, found by an independent model tester (review of the fixes).

**Symptom.** `drain` exited 0 although a console's only other router was down.

**Cause.** The [fix for drains](drain-ignores-router-of-other-path.md) took any open face for another router.

**Fix.** The other path must have delivered within the last second or, while the fetch is idle, reach the origins.

**Cost.** None.

**Tests.** The case.
