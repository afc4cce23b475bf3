# A live backup restored withdrawn content

Case `live_backup_restores_withdrawn_content`, found by an independent model tester (operator).

**Symptom.** A name was unpublished while a backup ran. The restored origin kept the whole content, and its status showed nothing.

**Cause.** The backup had the files and the tombstone, but no publication record. Only `purge` deleted files without a record.

**Fix.** A restored origin deletes them once it has caught up, unless an unfinished vote names them. If the network [may ever have lost changes](restart-deletes-content-of-lost-change.md), a router may still return their record, so they stay, and count as uploads for `purge`.

**Cost.** None.

**Tests.** The case.
