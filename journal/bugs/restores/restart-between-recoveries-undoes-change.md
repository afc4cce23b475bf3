# A restart between two overlapping recoveries undoes a change

Found by an independent model tester. Test: the case `restart_between_recoveries_undoes_change`.

**Symptom.** The later command stored a restored record over an acknowledged unpublish.

**Cause.** The origins knew the later command only in memory.

**Fix.** As for [a reconnection](reconnected-recovery-undoes-postponement.md).
