# A restore revived the count of a retired origin

Case `restore_revives_count_of_retired_origin`, found by an independent model tester (operator).

**Symptom.** After the restore of one store, the loss of one of 3 origins blocked every change, because the majority was 3 of 4.

**Cause.** The backup was from the addition of a fourth origin, and had the higher count that the origin had found. The option replaced the stored count only when it changed.

**Fix.** A copy returns to its `--origin-count` before it catches up, if it reaches an intact store and none of those reports a higher count.

The first fix gave every copy its `--origin-count` at the start, like an empty store. A review found two ways in which that lost an acknowledged publish while the added origin was down.
Three restored stores no longer waited for the intact fourth one. One restored store took its lower count for a retirement, and so trusted a snapshot that no witness showed.
That exception now needs a change of the option.

**Cost.** If every store is restored from such a backup, nothing tells a retired origin from one that is down. They wait for it, until the operator retires it again.

**Tests.** The case, and in `MembershipTest`: `RestoredMajorityKeepsTheCountOfAnAdditionWhileTheNewOriginIsDown`, `RestoreDuringAnAdditionDoesNotTrustASnapshot`,
`RestoredStoresDropTheCountOfARetiredOriginBesideAnIntactOne` and `RestoredStoresThatAllCountARetiredOriginRetireItAgain`.
