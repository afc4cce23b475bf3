# The partial copy of a name's new content blocks a hotfix

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** An exported name is unpublished, and published again with a content that does not fit on the disk. No later run exports a hotfix that would fit.
- **Cause.** `discard_unused_contents` counts a version as used if its name has a record file, although that record is of the earlier content.
- **Fix.** Before the copy, a run removes each record whose name now has another content.
- **Test.** `tests/e2e/cases/mirrors/replaced_oversized_content_blocks_hotfix.py`.
