# An outage let an expansion delete its copied game

Case `outage_lets_expansion_delete_copied_game`, from a lead of an independent model tester (a review of the chain of bases).

**Symptom.** Without `OUTPUT.rankcast` and without a reachable origin, an expansion that its router had cached deleted its `--base`, and exited 0.

**Cause.** A failed lookup of the `bases` record counted as a version without a base of another name.

**Fix.** A base without a known name can be another product; see [expansion-of-earlier-publisher-deletes-copied-game.md](expansion-of-earlier-publisher-deletes-copied-game.md).

**Cost.** In such an outage, an update of a copied installation keeps the dropped files if they hold a third of the bytes. The fetch of the case took 2.2 s instead of 2.1 s (one run each).

**Tests.** The case.
