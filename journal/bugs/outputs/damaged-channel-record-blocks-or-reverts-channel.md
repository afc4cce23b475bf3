# A damaged channel record blocked its channel, or let the console go back

Case `damaged_channel_record_blocks_or_reverts_channel`, found by a model developer's audit of the fix of `unreadable_product_record_blocks_updates`.

**Symptom.** An unreadable saved record failed every fetch of the channel with exit 6. With a flipped bit instead, an outdated router took the console back to
version 1 with exit 0.

**Cause.** A read error was fatal, and a record with an invalid signature counted as none.

**Fix.** Both are skipped, but the file name has the signer and the sequence number. A fetch exits 3 instead of saving an older record of that signer, and
replaces the file otherwise. `commit` exits 6 while the newest record is damaged, because it can be a rollback.

**Cost.** One signature check for each load. With a damaged record, the fetch exits 3 if an outdated router answers first, although another one is current. Only
the directory that a fetch writes supplies such a lower bound.

**Tests.** The case. It also covers `unreadable_channel_record_blocks_updates`, which an independent model tester (clients and libraries) found at the same
time.
