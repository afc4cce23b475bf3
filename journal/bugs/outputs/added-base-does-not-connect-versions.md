# Added base does not connect versions

Case `added_base_does_not_connect_versions`, found by an independent model tester (a review of the chain of bases).

**Symptom.** An update by name keeps all old files, although the studio has published 1.1 again with
the `--base` that it had forgotten.

**Cause.** A repeated publish adds the base only to the `bases` record, which was read only if the plan had a base.

**Fix.** It is read whenever an installed product is numbered alike.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
