# A restore mark made a downgraded store incomplete

Case `restore_mark_makes_downgraded_store_incomplete`, found by an independent model tester (a check of a fix).

**Symptom.** After two restores within an hour, `968c958` took an intact store for a damaged one. An origin that was rolled back while another was down did not vote.

**Cause.** The record count in the fingerprint included the new [`.restored` files](../records/fast-clock-revives-lost-schedule.md), which that release does not list.

**Fix.** The count omits them.

**Cost.** The loss of both copies of a mark goes unnoticed. The origin then ignores a router's successor of that record.

**Tests.** The case, and `StoreTest.FingerprintDoesNotDependOnTheMarksOfRestoredRecords`.
