# An earlier expansion with a common tool deleted a later one

Case `earlier_expansion_with_common_tool_deletes_later_one`, found by an independent model tester (a last review of the fixes).

**Symptom.** `dlc/1`, which has no `--base` and is a second base of the game, deleted an installed `dlc/2` if both had `uninstall.exe`.

**Cause.** [The previous fix](expansions-with-game-program-delete-each-other.md) saw a dropped program only in the fetched version, because a record has no types of dropped paths.

**Fix.** The stored ancestry has a flag for a dropped program, so the condition holds in both directions.

**Cost.** None in speed. No released program reads that key.

**Tests.** The case.
