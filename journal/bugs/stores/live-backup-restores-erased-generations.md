# A live backup restored erased generations

Case `live_backup_restores_erased_generations`, found by an independent model tester (operator).

**Symptom.** An origin that was restored from a live backup had all bytes of an unpublished base again. They were not served, but nothing removed them.

**Cause.** The backup had the content from before the unpublish, and the records from after it. [The cleanup after a restore](live-backup-restores-withdrawn-content.md) skipped each content that an alias still names.

**Fix.** It also erases the generations that no record, upload or vote names. In a network that has ever lost its history, a router may still return the record, so there `purge` does it.

In the first fix, every `purge` erased each hole again, with one call per generation, on the queue that also writes votes. Such calls took 0.45 s per 20 GiB of holes on ext4.
One call now covers 8 MiB, and a run repeats the erasure of a content only after a failure.

**Cost.** The first `purge` without a prefix after a start erases the holes of each partly withdrawn base again, and rewrites the second copy of its hash pages.

**Tests.** The case, `AliasTest.PurgeErasesRestoredGenerationsUntilItSucceedsOnce` and `AliasErasureTest`.
