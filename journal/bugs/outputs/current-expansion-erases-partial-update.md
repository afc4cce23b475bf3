# The fetch of an expansion erased the partial download of its game

Case `current_expansion_erases_partial_update`, found by an independent model tester (clients and libraries).

**Symptom.** A launcher that checked a game and its expansion at each start lost the game's partial download each time. With short sessions, the game never updated.

**Cause.** The staged files had no owner, so each plan and each commit deleted all that it did not use.

**Fix.** A fetch records its product and its staged files in `partial-HASH`. Another product keeps these files unless it needs their space. A download counts as the fetch's own if
they have a common name or channel, or, if neither product is installed, a common path. Sparing only the downloads beside a plan without changes was rejected: two products with
updates would still erase each other's.

**Cost.** One unsynced file per update. A first attempt wrote it durably, which added three syncs, and took the fault that a test aims at the log. The abandoned download of another
product stays until `discard`, or until an update needs the space.

**Tests.** The case, and `PartialDownloadsTest`.
