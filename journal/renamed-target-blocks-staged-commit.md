# `commit` refused a channel's current version

Case `renamed_target_blocks_staged_commit`, found by an independent model tester (clients and libraries).

**Symptom.** If a channel moved to another name with the same content during `fetch --stage`, `commit` exited 4.

**Cause.** A regression. The fetch did not tell its output about a record with the same content ID, so the old name was recorded as staged.

**Fix.** The output starts again for another name, and resumes from the disk. Comparing only content IDs in `commit` would have left the wrong name in
the records of the preload and the product, and hidden a withdrawal of the new name.

**Cost.** One more scan of the output.

**Tests.** The case.
