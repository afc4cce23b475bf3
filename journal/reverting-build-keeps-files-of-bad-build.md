# Open: a reverting build keeps the files of the reverted one

Case `reverting_build_keeps_files_of_bad_build`, found by an independent model tester (review of the fixes).

**Symptom.** `build-9`, which reverts `build-8` and has `build-7` as `--base`, keeps the archives that `build-8` added. A regression.

**Cause.** The fix for `game_update_deletes_extracted_sdk` refuses a later name that only restores dropped paths.

**Fix.** Open. A stale file is the smaller harm. See [product-identity.md](product-identity.md).

**Cost.** None.

**Tests.** The case, which is expected to fail.
