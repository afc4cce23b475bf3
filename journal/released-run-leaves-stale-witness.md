# A run of 968c958 leaves a stale witness (open)

Case `released_run_leaves_stale_witness`, found by a model developer, by reading.

**Symptom.** An origin ran this release, then `968c958` after a disk snapshot, and this release again after an unmarked restore, without a reboot. With a second origin down, a publish was undone.

**Cause.** `968c958` writes only inside its store. After the restore, the store, `/dev/shm` and the lagging origin are exactly as after a plain restart, and the only origin that knows more is down.
No rule on that state can refuse this vote and allow the vote after a restart.

| Option, compared on paper | Why it was not built |
|---|---|
| Trust no witness | [A restart beside a stopped origin would block releases](restart-beside-stopped-origin-blocks-release.md) again |
| Raise the store's format version, so that `968c958` cannot open it | No upgrade could be rolled back |
| Include the mount in the witness | Mount IDs are reused, and a systemd sandbox gets new ones at each start |

Marking the snapshot, as the manual requires, avoids it.

**Tests.** The case, which is expected to fail.
