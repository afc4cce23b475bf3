# An extracted SDK was taken for a version of its game

Case `game_update_deletes_extracted_sdk`, found by an independent model tester (review of the fixes).

**Symptom.** `1.1-sdk` held the files that 1.1 had dropped, and shared a tool with it. The fetch of 1.2 deleted it.

**Cause.** The SDK looked like a later version that restores dropped paths, so it took the game's record. The ranking above alone did not fix it.

**Fix.** That holds only for a name that differs in the last version number alone. See [product-identity.md](../../product-identity.md).

**Cost.** None.

**Tests.** The case.
