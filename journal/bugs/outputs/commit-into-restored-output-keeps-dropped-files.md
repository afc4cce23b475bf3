# A first `commit` into a restored output kept the dropped files

`commit_into_restored_output_keeps_dropped_files`, found by an independent model tester (a review of the fixes). The player had restored the base
after `--stage`.

**Cause.** The first fix of [new-output-directory-cancels-staged-installation.md](new-output-directory-cancels-staged-installation.md) ignored the
retired paths, and its record then hid them from later fetches.

**Fix.** Retired files with their published bytes are removed, as in any output without a record.

**Cost.** Their directories stay.

**Test.** `tests/e2e/cases/outputs/commit_into_restored_output_keeps_dropped_files.py`.
