# A hotfix replaced an SDK instead of its game

Case `hotfix_deletes_extracted_sdk`, found by an independent model tester (review of the fixes).

**Symptom.** The update from 1.1 to `1.1-hotfix` deleted `1.1-sdk`.

**Cause.** No record had the pattern of the name, and the hotfix had inherited the SDK's paths as dropped.

**Fix.** A record with the same paths also ranks first. See [product-identity.md](../../product-identity.md).

**Cost.** None.

**Tests.** The case.
