# A plain file could not be published again with --base

An independent model tester (operator) found it. The case, which is also the test, is `republished_plain_file_rejects_base_option`.

The command packed the file into a tree, and exited 7 with the file's own SHA-256 as the "different content". [republished-file-needs-base-option.md](republished-file-needs-base-option.md) has the cause, the fix and its cost.
