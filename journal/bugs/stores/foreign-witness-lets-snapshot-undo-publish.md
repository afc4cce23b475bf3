# Another user's witness vouched for a disk snapshot

Case `foreign_witness_lets_snapshot_undo_publish`, found by an independent model tester (origin restarts).

**Symptom.** After one run of an origin as root, its service user could not remove the witness in the sticky `/dev/shm`. The link went stale, matched
a restored snapshot, and an acknowledged publish was undone.

**Cause.** `load_witness()` trusted any link with the expected text, although only a link that every write replaces proves anything.

**Fix.** `load_witness()` trusts a link only after it has replaced it.

**Not covered.** A run of `968c958` between the snapshot and its restore does not update the witness either. The tester found that by reading; no case
exists.

**Cost.** An origin with such a link needs the other origins to catch up after each restart, until the link is removed or the host reboots.

**Tests.** The case, which fails without the fix.
