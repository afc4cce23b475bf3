# Root trusts a witness that the service user could not update

Case `root_start_trusts_stale_witness`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** With a run as root before a snapshot and another after its restore, an acknowledged publish was replaced.

**Cause.** `load_witness()` tests whether this process can replace the link, not whether the runs in between could.

**Fix.** Open. Requiring that the link belongs to the owner of the store is untried.

**Cost.** None.

**Tests.** The case, which is expected to fail.
