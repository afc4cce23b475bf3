# A regression: a read-only default directory failed reloads

Case `read_only_default_state_rejects_reload`, found by an independent model tester (review of the fixes).

**Symptom.** Once the volume of the default state directory was read-only, a router rejected each reload, and kept trusting a removed key.

**Cause.** The [default](stateless-router-accepts-revoked-node.md) was chosen at each reading of the configuration, and had to be writable.

**Fix.** A directory that already has the revocations is chosen whether or not it is writable.

**Cost.** None.

**Tests.** The case.
