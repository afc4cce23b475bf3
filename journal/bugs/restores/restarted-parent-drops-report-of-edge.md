# A restarted parent suppresses the report of its edge router

Found by an independent model tester. Test: the case `restarted_parent_drops_report_of_edge`.

**Symptom.** A new channel was neither imported nor listed.

**Cause.** The parent had copied the record from the edge, took the report as covered, and did not report copied names itself.

**Fix.** [Reports are state](../../durable-reports.md): a relay compares a report with the origins' logs, not with its own records.
