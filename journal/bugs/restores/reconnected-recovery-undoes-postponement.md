# A reconnected recovery stores its outdated plan

Found by an independent model tester. Test: the case `reconnected_recovery_undoes_postponement`.

**Symptom.** It restored the old release time over an acknowledged postponement.

**Cause.** The origins had caught up while its sessions were down, and it repeated its last request.

**Fix.** The command plans again when a session ends, and each record names the sequence number that it replaces.
