# A regression: two drained paths replaced each other for ever

Case `drain_starves_console_with_two_paths`, found by an independent model tester (review of the fixes).

**Symptom.** With handshakes above 50 ms, each path was closed in favor of the other, which was still connecting, so nothing arrived.

**Cause.** The [fix for drains](drain-ignores-router-of-other-path.md) took any open face for another router.

**Fix.** The other path must have delivered within the last second or, while the fetch is idle, reach the origins.

The first attempt looked at the path's last progress. That could come from a face that had been closed since, so the paths still swapped.

**Cost.** None.

**Tests.** The case.
