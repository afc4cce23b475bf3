# The data of a removed key could never be erased

An independent model tester (origins) found it. The case is `aliases_of_removed_key_are_never_deleted`.

After a key's removal, the unpublish of all its versions left 10.2 of 10.5 MB on each origin. `unpublish` finds aliases and rollback deltas in a listing, which omitted every record of an untrusted key.

A publisher's listing now includes them. That also covers a single origin that lacks the key. The listings of consoles, which origins sign, are unchanged. It costs nothing, but needs upgraded origins.

Tests: the case, and the end of `test_key_rotation.py`.
