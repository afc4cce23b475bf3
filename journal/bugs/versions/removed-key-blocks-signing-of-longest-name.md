# A name of more than 428 bytes could not be signed after the removal of its key

A model developer noted this remainder of [an earlier fix](removed-key-blocks-signing-of-long-name.md). The case is `removed_key_blocks_signing_of_longest_name`.

`publish` with the new key exited 2, because the temporary name under which it reads the version left no room for 8 digits. That name is now under the longest valid prefix of at most 428 bytes of the version's name.

The new key must be trusted for that prefix. A concurrent `unpublish` takes such a temporary name for an orphan and removes it, so the command can need a repeat.

A base with such a name still gets no rollback delta, and `publish` warns. Consoles derive the names of deltas, and fewer than 8 digits would let anyone find them.

Test: the case.
