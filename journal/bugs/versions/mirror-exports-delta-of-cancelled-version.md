# A mirror exports the rollback delta of a cancelled version

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** With `mirror` in a loop, each of 8 cancellations of a version under embargo put its rollback delta on the mirror until the `unpublish`
had removed it. The delta is encrypted, and its name is that of the base and a keyed hash.

**Cause.** The command recognizes such a delta by the timestamp of a listed version under embargo. `unpublish` withdraws the version first, and a
listing then does not distinguish the delta from that of a withdrawn public version.

**Why it is open.** Exporting only the deltas of listed versions would omit the one that a rollback after an unpublish needs. The tombstone would have
to say that the version was never released, which changes a format.

**Tests.** The case `mirror_exports_delta_of_cancelled_version` is an expected failure.
