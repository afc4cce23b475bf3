# A failed erasure kept withdrawn bytes on the cache disk

Found by an independent model tester.

**Symptom.** After 3 s of write errors around an unpublish, all 40 generations stayed on disk, and `pending_erasures` was 0.

**Cause.** A slot counted as free from the start of its erasure, whatever the result.

**Fix.** A failed slot returns to the pending ones, behind all others, and the next erasure starts 1 s later.

**Tests.** `DiskCacheTest.RepeatsFailedErasures` and `failed_erasure_keeps_withdrawn_bytes`.
