# A game's update that added a tool deleted an expansion

Case `game_update_with_added_tool_deletes_expansion`, found by an independent model tester (review of the fixes).

**Symptom.** 1.1 added a newer build of a tool that `1.0-moon` had, and deleted that expansion. A regression.

**Cause.** `--base` ranked first. An update that drops no path records nothing about its game, so the expansion's record won.

**Fix.** A record whose name differs only in the last version number ranks first. See [product-identity.md](../../product-identity.md).

**Cost.** None.

**Tests.** The case.
