# A dead mirror failed an update beside a working one

Found by an independent model tester, in the fix that repeats failed lookups.

**Symptom.** A mirror failed after it had served the record. The update of a directory without records then exited 3, although a second mirror worked.

**Cause.** The failure of one mirror outranked the other's status 404 in each lookup of an unpublished base.

**Fix.** The name is unknown only if every usable mirror has failed.

**Test.** `dead_mirror_fails_update_beside_working_mirror`.
