# An overtaken `publish` exited 3 instead of 7

Case `overtaken_publish_exits_unavailable`, found by a model developer, by reading.

**Symptom.** With all origins up, a `publish` exited 3 and said that it may still take effect, if another content was published and then repeated or released while only one origin had its vote.

**Cause.** Any record beyond the next slot counted as a sign that another publisher may have completed and reversed the change.

**Fix.** The command asks whether any commands can lead from its record to the current one. Another content or a channel needs a tombstone between the two, and a publication after a tombstone starts an epoch.
A tombstone that says that the name was never published follows no publication. In these cases its record was not committed, and it goes on as if it had started later.

**Not a bug.** After a concurrent withdrawal, the `publish` still exits 3, as the manual says. Origins keep only the newest record, so "completed and withdrawn" looks like "another content was published and withdrawn".
Exit 0 would be wrong in the second history, and a new proposal would undo the `unpublish` in the first. The same holds for a `release --at` that finds the time which it has seen first.

**Cost.** None.

**Tests.** The case, and `LinearizabilityTest` for the safety of the result.
