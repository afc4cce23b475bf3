# A cancelled version kept its rollback delta

An independent model tester (field use) found it. The case is `cancelled_version_keeps_rollback_delta`.

After a version under embargo was published again without `--base`, its unpublish left its 2 MB rollback delta on the origins. The delta is found by the version's timestamp, which the repeat had renewed.
[republished-version-loses-chain-repair.md](republished-version-loses-chain-repair.md) has the fix and its cost. The search also required equal keys, which a `release --at` with another key broke; it no longer does.

Tests: the case, and `PublishLibraryTest.RepeatedPublishKeepsTheContentAndTheDeltasOfAVersion`.
