# A link of an earlier release's interrupted commit blocked a rollback

Case `interrupted_earlier_link_blocks_rollback`, found by an independent model tester (review of the fixes).

**Symptom.** `3e2d03f` was killed after it had replaced a file with a directory that holds a link. The fetch of the previous version exited 6, and took the link for the player's.

**Cause.** [The leftovers](interrupted-earlier-commit-keeps-files.md) omitted every link, because one can be a moved directory.

**Fix.** A link to a regular file cannot be one, and is displaced like a file.

**Cost.** None. A [later fix](interrupted-earlier-link-redirects-rollback.md) covers the other links.

**Tests.** The case.
