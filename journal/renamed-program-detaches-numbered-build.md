# Open: a build that renames its program keeps the old one

Case `renamed_program_detaches_numbered_build`, found by an independent model tester (review of the fixes).

**Symptom.** `build-8` with `build-7` as `--base` renames the program, and the update by name keeps the old program. A regression.

**Cause.** The fix for `editor_with_base_deletes_game_program` requires a common program.

**Fix.** Open. The two cases have the same shape, and a stale file is the smaller harm. See [product-identity.md](product-identity.md).

**Cost.** None.

**Tests.** The case, which is expected to fail.
