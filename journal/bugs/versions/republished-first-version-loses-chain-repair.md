# A repeated publish of the first version stopped the repair of its chain

An independent model tester (versions) found it. The case is `republished_first_version_loses_chain_repair`.

After the first version was published again, as in a key rotation, the second `unpublish` in its chain neither repaired it nor warned. An update took 3.5 MB instead of 10 kB.
A repeated publish kept the timestamp only if deltas led from the version, so the first one got a new timestamp. The first repair adds deltas in both directions, and
`VersionGraph::is_successor` ordered such a pair by timestamp. A plain file never kept its timestamp, because its repeated publish lists only its own internal names.

- A repeated publish keeps the timestamp of each version that has an internal name, which includes the deltas that lead to it.
- Of such a pair, the version without a `bases` record is the base. That also orders a first version that release `968c958` has renewed, or whose publisher was killed between its two votes.

Two later versions that `968c958` has renewed in reverse order are still ordered by timestamp once they have deltas in both directions. The cost is one more vote in the repeated publish of a first version.

Tests: the case, `PublishLibraryTest.RepeatedPublishKeepsTheTimestampOfAFirstVersionWithDeltas` and
`VersionGraphTest.FirstVersionWithARenewedTimestampPrecedesASuccessorWithDeltasInBothDirections`.
