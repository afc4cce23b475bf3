# A listing timed out while a restarted router loaded its catalog

Found by a model developer, in a run of `large_catalog_fails_distant_commands` with 10,000 channels.

**Symptom.** At a round trip of 150 ms, the router needed 56 s to load its catalog, of the 60 s that `list` waits by default. In a simulation with a shorter `--timeout`, `list` exited 3 although the router loaded all the time.

**Cause.** `--timeout` is the longest time without progress, but only a page counted as progress, and a router sends none until it has a whole log.

**Fix.** The reply "no origin has answered yet" carries the sum of the versions that the router has copied, in a field that earlier clients ignore for that status. A rise restarts the timeout.
A client that requires proofs gets that reply until a read quorum of the logs has loaded; a tester saw the first version time out once one log was complete.

**Rejected option.** Counting every such reply as progress would let `list` wait for good on a router whose load is stuck.

**Cost.** None. The replies are 3 s apart, so a `--timeout` below 4 s still expires.

**Tests.** `ChannelTest.ListingWaitsWhileTheCatalogOfARouterLoads`.
