# A rollback kept added files that exceed half of the bytes

Case `rollback_from_doubled_version_keeps_files`, found by an independent model tester (review of the fixes).

**Symptom.** A rollback by name to a base that the console never had keeps the files that the later version has added. A regression.

**Cause.** The fix for `hotfix_with_shorter_number_deletes_game` requires half of the bytes.

**Fix.** The record stores the bases of the installed version, and 1.0 is one of them. If an earlier release has installed 1.1, the files still stay.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** See there.

**Tests.** The case.
