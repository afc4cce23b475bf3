# A texture pack deleted the program of its Windows game

Case `texture_pack_deletes_windows_program`, found by an independent model tester (a review of the product rules).

**Symptom.** A pack with its game as `--base` and a large overlap deleted `game.exe`. `texture_pack_deletes_detached_game` shows the same for a
separated record.

**Cause.** Only an executable bit marked a dropped program, and a build for Windows has none.

**Fix.** A dropped `.exe` file counts too.

**Cost.** A version with an unrelated name and no channel that drops a `.exe` file can be installed beside its predecessor.

**Tests.** Both cases. The tester saw each fail 3 of 3 times before the fix.
