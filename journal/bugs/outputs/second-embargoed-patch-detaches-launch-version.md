# Second embargoed patch detaches launch version

Case `second_embargoed_patch_detaches_launch_version`, found by an independent model tester (a review of the chain of bases).

**Symptom.** An update from 1.0 to 1.2 kept all old files, if 1.0, 1.1 and 1.2 were under embargo
together, each with its predecessor as `--base`.

**Cause.** A base under embargo hides its own bases and dropped paths, so nothing published connected 1.0 with 1.2. 968c958 deletes by a guess that also deletes expansions.

**Fix.** `release` publishes the `bases` record that the publish could not, so [the chain of bases](../../product-identity.md#the-chain-of-bases) leads from 1.2 to 1.0.
[fix-of-rotated-embargo-keeps-stale-file.md](../versions/fix-of-rotated-embargo-keeps-stale-file.md) has the options, the cost and what remains.
For versions that an earlier program has released, the fetch [searches the missing names](expansion-of-earlier-publisher-deletes-copied-game.md) by the hashes in the plans.

**Tests.** The case.
