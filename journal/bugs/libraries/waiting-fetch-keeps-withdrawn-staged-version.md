# `commit` installed a version whose withdrawal a waiting fetch had seen

Case `waiting_fetch_keeps_withdrawn_staged_version`, found by an independent model tester (clients and libraries).

**Symptom.** A launcher staged a version and waited for the next. After `unpublish --force`, its commit installed the withdrawn version.

**Cause.** A fetch compared its records with the staged version only at its end, and a withdrawal does not end a wait.

**Fix.** A waiting fetch compares them whenever they change, before it reports its progress. It removes the records of the staging and keeps the
files, because a router can replay an old withdrawal.

**Cost.** None.

**Tests.** The case.
