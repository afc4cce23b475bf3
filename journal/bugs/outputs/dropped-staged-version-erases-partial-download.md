# The record of a dropped staged version erased another download

Case `dropped_staged_version_erases_partial_download`, a lead of an independent model tester (clients and connectors).

**Symptom.** A download replaced the staged version and was interrupted. A fetch that found the former version withdrawn then erased the partial download.

**Cause.** `staged-source` outlived the staged plan, after such a replacement and after a recovery.

**Fix.** The fetch of a directory removes it whenever it drops the plan or finds none.

**Cost.** None.

**Tests.** The case.
