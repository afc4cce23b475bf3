# An older SDK deleted its game

Case `older_sdk_deletes_game`, found by an independent model tester (review of the fixes).

**Symptom.** `1.1-sdk`, with the files that 1.1 had dropped, deleted the game 1.2.

**Cause.** It counted as a rollback, and only the programs of the earlier tree were checked.

**Fix.** A name that is only numbered alike deletes a program only if the two share most paths or a third of the bytes. See
[product-identity.md](../../product-identity.md).

**Cost.** None beyond that of [the expansion](expansion-with-older-tool-deletes-game.md).

**Tests.** The case.
