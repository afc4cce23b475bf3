# A regression: `prefetch` missed the unpublish of a base

Case `prefetch_misses_unpublish_of_base`, found by an independent model tester (review of the fixes).

**Symptom.** `prefetch --all` of a version with a successor exited 3 at its timeout instead of 4.

**Cause.** The successor's aliases keep the content, so only a rollback delta was revoked, which [no longer ends a
job](cancelled-successor-aborts-prefetch.md).

**Fix.** A job ends when the catalog no longer has its version.

**Cost.** None.

**Tests.** The case.
