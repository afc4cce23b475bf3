# One name or file kept `mirror` from the others

Found by an independent model tester.

**Symptom.** `lost+found`, a trust file of another network, a content larger than the disk, or an unpublish during the copy prevented rollbacks, renewals or a hotfix. In an outage, each version waited for `--timeout`.

**Cause.** Most errors threw at once. Versions were copied in the order of their names, and each needed all published parts of its bases.

**Fix.** Errors are collected, and an entry that the command cannot have written is only a warning. The targets of channels come first, then the smallest versions, and each needs only the objects with its own generations. A full disk discards the contents that no record uses. After a failed copy the run lists again: a change restarts it, and no answer ends it.

**Tests.** `foreign_entry_blocks_mirror_run`, `foreign_trust_file_aborts_mirror_run`, `oversized_content_blocks_mirror_hotfix`, `unpublished_base_blocks_mirror_export`, `mirror_run_times_out_once_per_version` and `ContentExportTest`.
