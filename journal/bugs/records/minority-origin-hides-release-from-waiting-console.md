# Waiting consoles missed a release behind a partition

Case: `minority_origin_hides_release_from_waiting_console`. Found by an independent model tester (history).

**Symptom.** A router was cut off together with one of three origins. Its waiting consoles never tried their other router.

**Cause.** A router withdrew its confirmations only when it reached no origin at all.

**Fix.** After the loss of any origin, the router reads the logs once, and confirms all watched names again if that read has no read quorum. Counting routes was rejected, because a reachable origin may not have caught up.

**Cost.** One round of queries per router and lost origin. The case is the test.
