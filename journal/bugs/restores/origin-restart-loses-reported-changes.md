# A second start of the origins loses the routers' reports

Found by an independent model tester. Test: the case `origin_restart_loses_reported_changes`.

**Symptom.** After a preview with an older backup, a withdrawn build was public again and a channel was gone.

**Cause.** A router reported from its catalog, and removed the old logs, with every name that the backup lacked, right after the first report.

**Fix.** [Reports are state](../../durable-reports.md): the router keeps the latest record of each name apart from its catalog.
