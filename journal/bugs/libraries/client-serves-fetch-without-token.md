# A fetch inherited the token of an earlier fetch

Found by an independent model tester. Tests: `EntitlementLibraryTest.FetchDoesNotInheritTheTokenOfAnEarlierFetch`, and the case `client_serves_fetch_without_token`.

**Symptom.** A second player, with another console key and no token, fetched a restricted title through the `Client` of the first.

**Cause.** The pool matched a connection by its paths and proxy, but its sessions kept their grants until the expiry.

**Fix.** A connection is not reused once a fetch has had credentials. Matching the console key would not do, because one console can have several players.

**Cost.** Each fetch of a restricted name makes its own handshake, and starts without the rates that the last one measured.
