# An unrelated unpublish cancelled a running publish

Four independent model testers (origins, releases, history, operator) found it. The case is `unrelated_unpublish_cancels_publish`.

`publish --base` exited 3 if any name was unpublished between its aliases and its vote, provided that an earlier ancestor was already unpublished. Each `unpublish` removes the aliases that keep withdrawn data
without a version, and counted data as withdrawn unless a name had its content ID. Data that a published version keeps through its own aliases has no such name.

An alias without a version now stays if published names and their aliases keep all of its generations. Comparing only content IDs would let the alias of a killed publish keep more of a withdrawn base than any version uses.

Only the aliases used to fail a publish whose base was unpublished, so it succeeded if it had none, or if another version kept their data. The publisher now checks each `--base` before its vote, at the cost of one listing for each.

Tests: the case, `PublishLibraryTest.UnrelatedUnpublishKeepsTheAliasesOfARunningPublish` and `PublishLibraryTest.PublishFailsIfABaseWhoseDataItDoesNotReuseIsUnpublished`.
