# A game's update that changed a tool deleted an expansion

Case `game_update_with_changed_tool_deletes_expansion`, found by an independent model tester (review of the fixes).

**Symptom.** 1.1 changed a tool that the game shares with `1.0-moon`, and deleted that expansion.

**Cause.** `--base` ranked first. An update that drops no path records nothing about its game, so the expansion's record won.

**Fix.** A record whose name differs only in the last version number ranks first. See [product-identity.md](../../product-identity.md).

**Cost.** None.

**Tests.** The case.
