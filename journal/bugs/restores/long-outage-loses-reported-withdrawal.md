# A router forgets a withdrawal after 24 hours without origins

Found by an independent model tester. Test: the case `long_outage_loses_reported_withdrawal`.

**Symptom.** The recovery published the build again.

**Cause.** The records expired with the logs.

**Fix.** [Reports are state](../../durable-reports.md), which no log expiry touches.
