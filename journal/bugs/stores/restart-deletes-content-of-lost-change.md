# A restart deleted the content of a lost change

Case `restart_deletes_content_of_lost_change`, found by an independent model tester (a check of a fix).

**Symptom.** After a restore of all origins, a restart during the verification deleted content that had been kept for a router's record. The name returned without any copy.

**Cause.** The [deletion of content without a record](live-backup-restores-withdrawn-content.md) was skipped only in the run that had caught up without reliable stores. A later run, or an origin that caught up from those, did not know.

**Fix.** It is skipped whenever the epoch of the origin's rounds is above 0. That is durable, and spreads to every origin before it is `current`.

**Cost.** In a network that has ever lost its history, or was migrated from store format 1, such content needs `purge`.

**Tests.** The case.
