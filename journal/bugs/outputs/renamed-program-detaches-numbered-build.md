# A build that renames its program kept the old one

Case `renamed_program_detaches_numbered_build`, found by an independent model tester (review of the fixes).

**Symptom.** `build-8` with `build-7` as `--base` renames the program, and the update by name keeps the old program. A regression.

**Cause.** The fix for `editor_with_base_deletes_game_program` requires a common program.

**Fix.** The files of the two cases have the same shape, but the names do not: `1.0-editor` adds a word, and `build-8` changes only a number. Such names need no
common program if `--base` connects them.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** See there.

**Tests.** The case.
