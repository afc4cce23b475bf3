# A large catalog made `release` time out

Case: `large_catalog_fails_release`. Found by an independent model tester (field).

**Symptom.** `release` exited 3 with "no answer" although every page of its listing arrived.

**Cause.** `ListingNode` applied `--timeout` to the whole listing. `list`, `embargoes`, `unpublish` and `publish --base` had the same limit.

**Fix.** Each page restarts the timeout. The commands still list all names, because no request finds the names of a content ID, so they take one round trip per page.

**Result.** Measured once on real processes of an overloaded host, with 10,000 channels (every tenth with two names of 512 bytes), a round trip of 150 ms and default timeouts.
`release` took 93 s, `unpublish` 91 s and `list` with proofs 194 s. A new router served a channel after 4 s, and a wiped origin caught up in 61 s.

**Test.** The case.
