# No command shows the withdrawal that a late router has

Found by an independent model tester. Test: the case `late_router_loses_withdrawal`.

**Symptom.** A router returned after the recovery, and served the withdrawn build.

**Cause.** The recovery's record outnumbers the tombstone, so the router replaced it.

**Fix.** [Reports are state](../../durable-reports.md): a record replaces another only with a higher slot too. The command lists the tombstone as `missed`. The build stays public until the operator repeats the unpublish.
