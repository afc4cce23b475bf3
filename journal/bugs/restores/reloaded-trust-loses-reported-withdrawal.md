# A reloaded key does not bring back the reports that were dropped without it

Found by an independent model tester. Test: the case `reloaded_trust_loses_reported_withdrawal`.

**Symptom.** The recovery published a withdrawn build, and released a postponed one at its old time.

**Cause.** A node dropped a report that it did not trust, and the router sent it only once.

**Fix.** [Reports are state](../../durable-reports.md): nodes check only signatures, and the trust is evaluated when a row is sent.
