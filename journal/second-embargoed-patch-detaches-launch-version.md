# Second embargoed patch detaches launch version (open)

Case `second_embargoed_patch_detaches_launch_version`, found by an independent model tester (a review of the chain of bases).

**Symptom.** An update from 1.0 to 1.2 keeps all old files, if 1.0, 1.1 and 1.2 were under embargo
together, each with its predecessor as `--base`.

**Cause.** A base under embargo hides its own bases and dropped paths, so nothing published connects 1.0 with 1.2. 968c958 deletes by a guess that also deletes expansions.

**Not fixed.** No attempt was made. A `bases` record that is published at the release could connect them.
See [product-identity.md](product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
