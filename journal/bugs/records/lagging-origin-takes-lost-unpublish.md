# Open: a lagging origin takes a lost unpublish

Case `lagging_origin_takes_lost_unpublish`, found by a model developer, by reading.

**Symptom.** A name is unpublished between two restores of all origins within an hour, and published again after the second. An origin that has missed that publish reaches a router with the
lost unpublish before it reaches another origin. The name is withdrawn everywhere.

**Cause.** That of [lagging-origin-takes-lost-schedule.md](lagging-origin-takes-lost-schedule.md).

**Fix.** Only for a name that the origin has under embargo: the tombstone waits for a read quorum, which a release needs too. An empty store takes it at once.

For a public name, an origin that is cut off would serve withdrawn content while it waits. A limit to tombstones of an earlier epoch than the origin's own does not avoid that, because
origins that catch up together differ by up to one epoch each. That would follow every single restore, so we did not build it.

**Cost.** A cut-off origin keeps the ciphertext and the key of a cancelled build until it reaches a read quorum.

**Tests.** The case, which is expected to fail, and `LostRecordTest` for a name under embargo.

**Fixed later**, with [the explicit recovery](../../explicit-recovery.md).
