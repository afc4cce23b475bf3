# A damaged `staged-source` disabled the check of the channel

Case `damaged_staged_source_commits_rolled_back_version`, found by an independent model tester (clients and libraries).

**Symptom.** After one bit of the file flipped, `commit` installed a version whose rollback the console had saved.

**Cause.** A damaged or unreadable file counted as a missing one, which an earlier release can leave.

**Fix.** `commit` exits 6 if the file exists and cannot be parsed. A fetch repairs that.

An independent model tester (review of the fixes) then found `fetch_keeps_damaged_staged_source`: an installation of a single file left the damaged
record, so each later `commit` exited 6. It now removes the record whether or not it can be parsed.

**Cost.** None.

**Tests.** Both cases.
