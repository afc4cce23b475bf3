# The remedy for exit 7 loses the record that caused it

Found by an independent model tester. Test: the case `marking_snapshots_loses_reported_channel`.

**Symptom.** After the stores were marked as restored, the reported channel was gone.

**Cause.** The remedy restarts all origins, which had the only copy of the report.

**Fix.** [Reports are state](../../durable-reports.md).
