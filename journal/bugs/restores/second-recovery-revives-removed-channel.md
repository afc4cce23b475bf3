# A second recovery revives a removed channel (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** A channel on 1.0 is unpublished, and later set to 1.1, which no backup has. A recovery from a backup with the removal keeps the channel unpublished. A second one, from an older backup, returns it to 1.0. Release 0.5.0 keeps it unpublished.
- **Cause.** By the code, `find_earlier_pointer` skips every tombstone that is a loss marker. Such a tombstone can also stand for a real removal that the first recovery has seen.
- **Fix to try.** Let the marker show whether the fallback was removed or only lacked its content, and skip only the latter.
- **Test.** `tests/e2e/cases/restores/second_recovery_revives_removed_channel.py`, an expected failure.
