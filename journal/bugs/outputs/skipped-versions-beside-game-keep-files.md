# Skipped versions beside game keep files

Case `skipped_versions_beside_game_keep_files`, found by an independent model tester (a review of the chain of bases).

**Symptom.** An expansion's update that skips versions keeps the old files, if release 3e2d03f has
published them, each with its predecessor as `--base`.

**Cause.** That of [rollback-beside-expansion-keeps-files.md](rollback-beside-expansion-keeps-files.md).

**Fix.** The same.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
