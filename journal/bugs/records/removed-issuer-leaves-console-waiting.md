# A console waited forever after the removal of its token's issuer

Found by an independent model tester, with real processes. Tests: `RenewalTest.WatcherIsRefusedAfterTheRemovalOfItsIssuer` and `WatcherContinuesWithATokenOfTheNextIssuer`.

A reload that removed an issuer key made the router drop the later records of a session silently, because only an expiry sent a refusal. `fetch --wait` took its last record as current, and
still waited 30 s after the release. The router now sends the refusal in place of the first reply that it drops.

A running transfer did get a refusal, but exited 8 although its `--token` file already had a token of the next issuer: only an expired token was renewed.
Every refusal of a presented token now causes a renewal, at most once in 10 s. A foreign token therefore costs the login service a second call.
