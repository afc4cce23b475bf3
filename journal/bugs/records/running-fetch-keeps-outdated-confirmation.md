# A confirmation outlived the router's route

Case `running_fetch_keeps_outdated_confirmation`, found by an independent model tester (core under load).

**Symptom.** A warm router lost all origins during a fetch. The fetch installed a version 14 s after its unpublish, as confirmed, and never asked its
backup path.

**Cause.** The router downgraded its answer, but the client kept the confirmation.

**Fix.** That of [resume-commits-superseded-version.md](../libraries/resume-commits-superseded-version.md).

**Cost.** Such a fetch asks its other routers before it commits.

**Tests.** The case.
