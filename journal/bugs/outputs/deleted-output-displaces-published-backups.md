# The backups of a deleted output were displaced

Case `deleted_output_displaces_published_backups`, a lead of an independent model tester (review of the fixes).

**Symptom.** The player deleted the output after a killed commit. The next fetch moved every backup to `displaced`, where unmodified files stayed for good.

**Cause.** The recovery removed the log, and a sweep cannot tell a published backup from the player's file.

**Fix.** Before it removes the log, the recovery deletes the backups that have their published bytes.

**Cost.** It hashes those backups once.

**Tests.** The case. It also covers `reinstallation_keeps_backups_as_displaced`, which an independent model tester (clients and libraries) found at the same
time.
