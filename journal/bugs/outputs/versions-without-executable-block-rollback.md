# A Windows build could not roll back after a file had become a directory

`versions_without_executable_block_rollback`, found by an independent model tester (a review of the fixes). The update kept the old files, and each
fetch of the previous version exited 6.

**Cause.** The rule for a file at a directory's path required a common file with an executable bit.

**Fix.** A common `.exe` file also counts for that rule.

**Cost.** Trees without any common program still stay separate. Common bytes alone were rejected as proof, because expansions share runtime files.

**Test.** `tests/e2e/cases/outputs/versions_without_executable_block_rollback.py`.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
