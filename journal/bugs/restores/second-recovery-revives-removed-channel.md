# A second recovery revives a removed channel

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** A channel on 1.0 is unpublished, and later set to 1.1, which no backup has. A recovery from a backup with the removal keeps the channel unpublished. A second one, from an older backup, returns it to 1.0. Release 0.5.0 keeps it unpublished.
- **Cause.** In the fix of [another fault](second-recovery-withdraws-fallback-channel.md), `find_earlier_pointer` skipped every tombstone that is a loss marker. Such a tombstone can also stand for a real removal that the first recovery has seen.
- **Fix.** That part is undone, with its unit test. So a channel that a recovery has unpublished for lack of content gets no fallback from a better backup, and needs a `channel set`. To fix both, the marker must show why the channel has no target.
- **Test.** `tests/e2e/cases/restores/second_recovery_revives_removed_channel.py`.
