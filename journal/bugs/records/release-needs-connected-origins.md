# `release` fails if only the publisher connects the origins

Case `release_needs_connected_origins`, found by an independent model tester (late nodes).

**Symptom.** With origins that reach each other only through the publisher, `publish` worked, but `release` exited 3 at once.

**Cause.** Its check of the bases lists the names at each origin separately, over a session that relays nothing, and it gave up after one unconfirmed listing. A concurrent publish could cause the same.

**Fix.** After an unconfirmed listing, the command connects the origins as a vote does, and repeats the listing until `--timeout`.

**Cost.** Without a read quorum, the listing fails after `--timeout` instead of at once.

**Tests.** The case.
