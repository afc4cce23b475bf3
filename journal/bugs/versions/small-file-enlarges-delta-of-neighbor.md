# A changed small file enlarged the delta of the file before it

An independent model tester (review of the fixes) found this regression of commit `6ee2d80`. The case is `small_file_enlarges_delta_of_neighbor`.

**Symptom.** One changed byte of a small file made the update of the preceding large file 186 instead of 36 kB.

**Cause.** One match covered both files, and all of it was encoded as exact copies.

**Fix and cost.** We reverted that commit, so [replaced bytes](replaced-bytes-survive-unpublished-base.md) of small files can again survive their base.

**Test.** The case.
