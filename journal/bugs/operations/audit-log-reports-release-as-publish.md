# The audit log reported a release as a publish

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** The line with the identity that ran `release` read `publish NAME under embargo`. No line said which identity had released the name.

**Cause.** The publisher commits the record without its key, and the line looked only at the key.

**Fix.** A record with the immediate release time is a release.

**Tests.** `test_origins_log_the_identity_and_the_key_of_each_change`.
