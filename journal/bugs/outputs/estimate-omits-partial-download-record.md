# `--estimate` omitted the record of the download

Case `estimate_omits_partial_download_record`, found by an independent model tester (review of the fixes).

**Symptom.** With 2,500 changed files, a fetch exited 6 although the disk had 100 kB more than `disk_bytes`.

**Cause.** The fetch wrote [`partial-HASH`](current-expansion-erases-partial-update.md) before its space check, and the estimate did not count that file.

**Fix.** Both count it [with the log](space-check-omits-commit-log.md), and the fetch writes it after the check.

**Cost.** None. The first fix wrote no record after a refusal for space, so the fetch of another product erased the partial download. An independent model tester (review of the fixes)
found that as `space_failure_forgets_partial_download`.

**Tests.** Both cases.
