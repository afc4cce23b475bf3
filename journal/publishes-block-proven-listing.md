# Continuous publishes block a proven listing (open)

Case: `publishes_block_proven_listing`, an expected failure. Found by an independent model tester (transfers), after `keygen` had made proofs the default.

**Symptom.** `list` exits 3 for as long as names in one page's range change faster than the router's round trip to the origins. It gives no wrong answer.

**Cause.** The router fixes a page, and a read quorum must sign the same digest one trip later; see [signed-listings.md](signed-listings.md).

| Option, compared on paper | Why it was not built |
|---|---|
| Shorten the page after a mismatch | A gap between two listed names keeps receiving new ones |
| The router rebuilds the page for the origins' digests | Origins answer at different times, so their digests differ too |
| Each answer also carries the range's recent records, which the client merges | The most promising. It changes the proof, and 32 records per round trip remain a limit |
| The digest leaves out names newer than a cutoff | A faulty router could omit those, and released routers drop a query with a new field |

A trust file without the network's key lists without proofs.
