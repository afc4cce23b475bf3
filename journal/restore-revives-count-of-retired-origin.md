# A restore revived the count of a retired origin

Case `restore_revives_count_of_retired_origin`, found by an independent model tester (operator).

**Symptom.** After the restore of one store, the loss of one of 3 origins blocked every change, because the majority was 3 of 4.

**Cause.** The backup was from the addition of a fourth origin, and had the higher count that the origin had found. The option replaced the stored count only when it changed.

**Fix.** A store that is a copy takes `--origin-count`, as an empty one does. The other origins still report a higher count if there is one.

**Cost.** None. An origin without the option keeps the count of its backup.

**Tests.** The case.
