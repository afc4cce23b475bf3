# A repeated publish of the first version stops the repair of its chain

An independent model tester (versions) found it. The case `republished_first_version_loses_chain_repair` is an expected failure; this bug is open.

After the first version was published again, as in a key rotation, the second `unpublish` in its chain neither repaired it nor warned. An update took 3.5 MB instead of 10 kB.
A version without outgoing deltas gets a new timestamp. The first repair adds deltas in both directions, so `VersionGraph::is_successor` orders that pair by timestamp, and reverses it. No fix was tried.
