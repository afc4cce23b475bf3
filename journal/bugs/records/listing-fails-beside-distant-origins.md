# Publishes block a proven listing beside distant origins

Case `listing_fails_beside_distant_origins`, found by a model developer, by reading.

**Symptom.** `list` exited 3 while names were being published, if one origin was much nearer to the router than the others.

**Cause.** Only confirmed pages got a proof.

**Fix.** See [publishes-block-proven-listing.md](publishes-block-proven-listing.md).

**Cost.** Each page waits up to 2 s for its confirmation.

**Tests.** The case.
