# A mirror exports the rollback delta of a cancelled version

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** With `mirror` in a loop, each of 8 cancellations of a version under embargo put its rollback delta on the mirror until the `unpublish`
had removed it. The delta is encrypted, and its name is that of the base and a keyed hash.

**Cause.** The command recognizes such a delta by the timestamp of a listed version under embargo. `unpublish` withdraws the version first, and a
listing then does not distinguish the delta from that of a withdrawn public version.

**Fix.** The `bases` record of a version has the timestamp of its deltas. `unpublish` now removes the deltas before that record, also when it finishes the
cancellation of another name. While a `bases` record has no version, `mirror` omits the deltas with its timestamp, unless it has exported them before.

**Rejected.** Exporting only the deltas of listed versions omits the one that a rollback after an unpublish needs. Removing the deltas before the tombstone
delays a cancellation, which races with the release time, and leaves a version without deltas if the command is killed.

**Cost and limits.** If the unpublish of a released version is killed, and the mirror has never had that version, the mirror lacks its delta until an unpublish has
finished. A version has no `bases` record if its publish was killed before that, or if all its bases were under embargo, and an `unpublish` of release 0.5.0 removes the record first.

**Tests.** `mirror_exports_delta_of_cancelled_version`.
