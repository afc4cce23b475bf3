# A reverting build kept the files of the reverted one

Case `reverting_build_keeps_files_of_bad_build`, found by an independent model tester (review of the fixes).

**Symptom.** `build-9`, which reverts `build-8` and has `build-7` as `--base`, keeps the archives that `build-8` added. A regression.

**Cause.** The fix for `game_update_deletes_extracted_sdk` refuses a later name that only restores dropped paths.

**Fix.** Both have the base `build-7`, which is numbered like them. If 3e2d03f has published them, the base has no name, and the files still stay.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** See there.

**Tests.** The case.
