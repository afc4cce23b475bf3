# A sparse restore blocked `unpublish` on a full disk

Case `sparse_restore_blocks_unpublish_on_full_disk`, found by an independent model tester (operator).

**Symptom.** A store was restored with `rsync -aS`. When its disk filled up, `unpublish` exited 3.

**Cause.** The spare files held zeros, so the copy gave them no blocks, and the origin looked only at their sizes.

**Fix.** They hold pseudorandom bytes, which differ per file. Each start overwrites a file with other bytes in place, which also repairs stores of earlier releases.

**Cost.** Each start reads 1 MiB.

**Tests.** The case.
