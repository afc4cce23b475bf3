# A repeated publish changed the order of versions

Two independent model testers (releases, field use) found it. The cases are `republished_version_loses_chain_repair` and `cancelled_version_keeps_rollback_delta`.

After a repeated publish of 1.1, its `unpublish` neither connected 1.0 to 1.2 nor warned, and that update took 5 MB instead of 9 kB. `VersionGraph` assigns a delta to the version with the same
timestamp, and ordered versions by their timestamps. A repeated publish renewed the version's.

- A repeated publish keeps the timestamp. Renewing those of the deltas instead would take several votes, and would still reverse the order.
- A delta in only one direction leads from the successor, whatever the clocks say. That also covers two build servers with different clocks, and versions that were repeated with `--base` by an earlier release.

We first meant to keep the timestamp in the vote. An origin confirms an upload only for the timestamp of its offer, so the publisher must know it earlier, from a lookup. A first publish
cannot depend on a lookup, because only a publish founds a network. A publish without `--base` and `--embargo` therefore restores the timestamp by a second vote, if deltas lead from the version.

The cost is one lookup in each `publish --base`. `published_at` of such a version stays that of its first publish.

Tests: the cases, `VersionGraphTest.SuccessorWithASlowerClockFollowsItsBase` and `PublishLibraryTest.RepeatedPublishWithoutABaseKeepsTheBasesThatWereAddedLater`.
