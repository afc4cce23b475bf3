# Trees and packed files were not synced during their download

`packed_file_is_not_synced_during_download`, found by an independent model tester (updates). A power loss after 8 s discarded all progress on XFS.

**Cause.** Only plain files had a periodic sync.

**Fix.** One second after the previous sync has ended, the files that have got a complete piece are synced.

**Cost.** One of the three disk queues waits for that sync.

**Test.** `tests/e2e/cases/outputs/packed_file_is_not_synced_during_download.py`.
