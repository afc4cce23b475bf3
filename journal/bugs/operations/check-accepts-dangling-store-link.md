# `--check` accepted a link without a target

Case `check_accepts_dangling_store_link`, found by an independent model tester (operator's tools).

**Symptom.** With `store` as a link into a disk that was not mounted, the check passed and the start exited 6.

**Cause.** The check followed the link, took the path for a directory that the start creates, and tested its parent.

**Fix.** A link without a target is an error in each component of `store`, `disk-cache` and `state-directory`.

**Cost.** None.

**Tests.** The case.
