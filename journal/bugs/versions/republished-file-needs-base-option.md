# A single file needed its --base to be published again

An independent model tester (releases) found it. The case is `republished_file_needs_base_option`.

A file that was published with `--base` is a tree. Without an option that packs, the repeated command hashed it as a plain file and exited 7, because only the packing path compared the source with the published
files after a conflict. Both paths now do. The reverse had the same fault: a plain file exited 7 when it was published again with `--base`, and now stays a plain file.

The cost is one lookup after a conflict, and the index of the published tree.

Tests: the case, and `PublishLibraryTest.RepeatedPublishKeepsTheContentAndTheDeltasOfAVersion`.
