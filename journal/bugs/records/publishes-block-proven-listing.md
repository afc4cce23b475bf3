# Continuous publishes block a proven listing

Case: `publishes_block_proven_listing`. Found by an independent model tester (transfers), after `keygen` had made proofs the default.

**Symptom.** `list` exits 3 for as long as names in one page's range change faster than the router's round trip to the origins. It gives no wrong answer.

**Cause.** The router fixes a page, and a read quorum must sign the same digest one trip later; see [signed-listings.md](../../signed-listings.md).

**Fix.** The origin judges the router's page instead of competing with it. At the first query for a nonce and page, it remembers its rows. After a mismatch the client repeats
its request with the same nonce, as it always has, and the router sends the page along. The origin signs the page's digest if each name has its remembered state, its current
state, or a signed record between them. Whatever was committed before the listing started is in the remembered rows of one origin of each read quorum, so a router can still omit none
of it. The proof and the client are unchanged.

A second cause needs origins at different distances: some new name is then always in the near origin's log only, so the page is never confirmed, and only confirmed pages got
proofs. Such a page now gets one, and `list` warns as it does without the key.

**Cost.** A contended page takes two more round trips and up to 16 KiB per origin. An origin keeps 128 views of 256 names. Release `968c958` drops the new query, so the router
sends the old one too.

**Tests.** The case, `listing_fails_beside_distant_origins` and `PageVerifierTest`.

| Option, compared on paper | Why it was not built |
|---|---|
| Shorten the page after a mismatch | A gap between two listed names keeps receiving new ones |
| The router rebuilds the page for the origins' digests | Origins answer at different times, so their digests differ too |
| Each answer also carries the range's recent records, which the client merges | It changes the proof, and 32 records per round trip remain a limit |
| The digest leaves out names newer than a cutoff | A faulty router could omit those, and released routers drop a query with a new field |
| The origin accepts any state of the last 3 s | Needs no memory per request, but a faulty router could omit a name that was just acknowledged |
