# A postponement waited for the whole catalog

Found by an independent model tester.

**Symptom.** Beside 4,000 other names and 300 ms from the origins, a postponement 15 s before the release took 25 s, and the build became public.

**Cause.** `release` listed all names before its vote, to check that no base is under embargo. With another key, it also signed the version's internal names first.

**Fix.** A later time than the scheduled one reveals nothing, so no listing of the catalog precedes its vote. The first fix signed all internal names afterwards, and a kill in between left
the aliases with the old key (found by another model tester). The names under the version are therefore signed before the vote, and its rollback deltas after it.

**Test.** `postponement_waits_for_catalog_listing` and `interrupted_postponement_strands_internal_names`.
