# Open: a rollback keeps added files that exceed half of the bytes

Case `rollback_from_doubled_version_keeps_files`, found by an independent model tester (review of the fixes).

**Symptom.** A rollback by name to a base that the console never had keeps the files that the later version has added. A regression.

**Cause.** The fix for `hotfix_with_shorter_number_deletes_game` requires half of the bytes.

**Fix.** Open. Such a base looks like a partial patch, and a stale file is the smaller harm. See [product-identity.md](product-identity.md).

**Cost.** None.

**Tests.** The case, which is expected to fail.
