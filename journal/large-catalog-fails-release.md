# A large catalog made `release` time out

Case: `large_catalog_fails_release`. Found by an independent model tester (field).

**Symptom.** `release` exited 3 with "no answer" although every page of its listing arrived.

**Cause.** `ListingNode` applied `--timeout` to the whole listing. `list`, `embargoes`, `unpublish` and `publish --base` had the same limit.

**Fix.** Each page restarts the timeout. The commands still list all names, because no request finds the names of a content ID, so they take one round trip per page.

**Test.** The case.
