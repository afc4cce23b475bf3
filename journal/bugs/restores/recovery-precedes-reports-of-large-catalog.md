# The recovery ends before a connected router has reported

Found by an independent model tester. Test: the case `recovery_precedes_reports_of_large_catalog`.

**Symptom.** With 2,000 names at 400 ms, the command exited 0 and a withdrawn build was public again.

**Cause.** A router reports after it has loaded the new logs, and the command waited only 2 s after the origins' start.

**Fix.** [Reports are state](../../durable-reports.md): each origin surveys all routers before its first page.
