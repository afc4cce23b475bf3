# `commit` refused a channel's current version

Case `renamed_target_blocks_staged_commit`, found by an independent model tester (clients and libraries).

**Symptom.** If a channel moved to another name with the same content during `fetch --stage`, `commit` exited 4.

**Cause.** A regression. The fetch did not tell its output about a record with the same content ID, so the old name was recorded as staged.

**Fix.** The staging asks the fetch for the name when it writes its record. Comparing only content IDs in `commit` would have hidden a withdrawal of
the new name.

The first fix restarted the output for another name. An independent model tester (review of the fixes) showed that this drops the deltas of a skipped
version: `renamed_target_repeats_delta_download` received 18 MB instead of 10.

A second review found `renamed_target_loses_preload`: a preload kept the old name, and was erased after its unpublish. A preload does start again for
another name, because it has stored all that it has received.

**Cost.** None.

**Tests.** All these cases.
