# The key rotation of a patch under embargo could not be repeated

An independent model tester (versions) reported both symptoms as leads.

A second `release --at` in a [rotation](../versions/key-rotation-refuses-embargoed-patch.md) exited 2, because the version had the new key by then. The command now recognizes a rotation by the release key, which only the first publisher key derives.
Each `release` with another key therefore lists all names, and also signs the deltas that release `968c958` has left on the old key.

A `publish` with the new key also advised the `release --at` that had already run. It cannot succeed, because that key cannot decrypt the version to compare its files, and origins give no release key to a publisher. The warning now says so.

Test: `test_version_with_a_base_under_embargo_changes_its_key_without_a_schedule`.
