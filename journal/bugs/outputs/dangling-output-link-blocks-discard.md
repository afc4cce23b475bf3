# A dangling output link kept a whole download

`dangling_output_link_blocks_discard`, found by an independent model tester (updates). The fetch, `recover` and `discard` all failed at the same
rename.

**Cause.** The link counted as a missing output, and the failed rename was not rolled back.

**Fix.** The fetch refuses such a link before its download, and a failed rename onto any entry is rolled back.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/dangling_output_link_blocks_discard.py`.
