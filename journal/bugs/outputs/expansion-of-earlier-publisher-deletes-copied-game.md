# Expansion of earlier publisher deletes copied game

Case `expansion_of_earlier_publisher_deletes_copied_game`, found by an independent model tester (a review of the chain of bases).

**Symptom.** In an output without its state directory, an expansion that changes the program deletes
its `--base`, if release 3e2d03f has published it.

**Cause.** 3e2d03f has published no names of bases.

**Fix.** The files equal those of an update that renames its archives, but the plan has the hash of the base. Where a `bases` record is missing, a fetch compares that hash
with the indexes of the likely preceding names, such as `1.1` for `1.2` or `build-7` for `build-8`. A match stands in for the record. A base that stays without a name
can be another product, so its files stay if they hold a third of the bytes. The same now holds if the lookup of the record fails in an outage.

**Cost.** The search runs only if it can decide: without a replaced product, and with a like name among the installed ones or a third of the bytes at stake. It tries at
most 24 names, and reads the index of each published one. In a copied installation, an update from `3e2d03f` that drops a third of the bytes keeps them, with a warning, if
its base is unpublished, unnumbered or not a likely name, such as `1200` for `1290` or `1.9.1` for `2.0.0`. That equals `moon/1290` with the base `game/1200`.

**Tests.** The case, and `PrecedingNamesReplaceAMissingBasesRecord`.
