# The next record of a fetch inherited two decisions about the previous one

Two independent model testers (history and clients) read them in the code, and simulations showed both.

| State | Effect |
|---|---|
| The fetch had asked all routers about an unconfirmed record | It committed a second unconfirmed record without asking them, although one knew of its withdrawal |
| A delta had been unavailable during an outage | A waiting preload never requested that delta again, and downloaded whole files for every later target |

**Cause and fix.** `FetchJob` reset its other state for a new content, but not these two members. It now does.

**Cost.** In an outage, each new record can cost one more wait for the routers and for its delta.

**Test.** `InterruptedFetchTest.AsksAllRoutersAgainBeforeItCommitsAnotherUnconfirmedRecord` and `RequestsAnUnavailableOptionalContentAgainForTheNextRecord`.
