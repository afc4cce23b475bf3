# A confirmation outlived SIGSTOP

Case `suspended_fetch_commits_withdrawn_version`, found by an independent model tester (clients and libraries).

**Symptom.** A fetch that was stopped after its last byte installed a version that had been withdrawn since, as confirmed.

**Cause.** It committed before it had noticed the end of its sessions.

**Fix.** That of [resume-commits-superseded-version.md](resume-commits-superseded-version.md).

**Cost.** One round trip after a suspension.

**Tests.** The case, and `InterruptedFetchTest`.
