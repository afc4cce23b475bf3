# An expansion with an older tool deleted its game

Case `expansion_with_older_tool_deletes_game`, found by an independent model tester (review of the fixes).

**Symptom.** `1.0-moon`, with 1.0 as `--base`, deleted the game 1.1, which had changed a tool of both.

**Cause.** Any changed program counted as an update, although the game lost its main program.

**Fix.** A name that is only numbered alike deletes a program only if the two share most paths or a third of the bytes. See
[product-identity.md](../../product-identity.md).

**Cost.** Such an update by name that repacks nearly everything and drops a program keeps its old files.

**Tests.** The case.
