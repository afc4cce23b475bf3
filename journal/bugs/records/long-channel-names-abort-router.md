# Long channel names aborted a router

Case: `long_channel_names_abort_router`. Found by an independent model tester (field).

While no origin was reachable, a router aborted when a neighbor asked for a page of its records. The page was limited by count only.
[long-channel-names-abort-origins.md](long-channel-names-abort-origins.md) has the cause, the fix and its cost. A trimmed page ends with all records of its
last name, because the next page starts after that name.

**Test.** `RecordExchangeTest.RestartedRouterCopiesChannelsWithTheLongestNames`.
