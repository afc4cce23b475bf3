# A version with a long name could not be signed after the removal of its key

An independent model tester (versions) found it. The case is `removed_key_blocks_signing_of_long_name`.

`publish` with the new key exited 2 for a name of more than 404 bytes. It reads the version under a temporary internal name, whose 32 digits exceeded the limit of 512 bytes. That name is now truncated like
[those of rollback deltas](long-name-gets-no-rollback-delta.md), at no cost. Longer names have [a fix of their own](removed-key-blocks-signing-of-longest-name.md).

Test: the case.
