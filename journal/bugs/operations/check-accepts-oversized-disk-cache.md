# `--check` and the start had different rules

Case `check_accepts_oversized_disk_cache`, found by an independent model tester (operator's tools).

**Symptom.** `--check` accepted a disk cache whose index exceeds a quarter of `cache-size`. The next start exited 2.

**Cause.** Only the disk cache knew the rule.

**Fix.** Reading the configuration applies the same function.

**Cost.** None.

**Tests.** The case.
