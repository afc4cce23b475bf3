# A renamed origin voided proofs of "not found"

Case `reloaded_origin_name_voids_denial_proof`, found by an independent model tester (operator's tools).

**Symptom.** Two origins shared an identity, and one got its own by a reload, as the changelog advises. Unknown names still exited 3 instead of 4
until its restart.

**Cause.** A proof has all credentials of a run, and each name counts for one run only. The renamed run took both of its names, so the other origin's
answer was discarded.

**Fix.** A run has only the name of its last credential that the client's root verifies. A stolen identity still gets one answer.

**Cost.** None.

**Tests.** The case.
