# Channels restarted at version 1 after a second migration

Found by an independent model tester (operator). Case: `format_1_restore_blocks_channel`.

## Symptom

All origins were restored from their backups in store format 1, and migrated again. A console that had seen version 3 of a channel refused the new version 1.

## Cause

Migrated records have the sequence number 0, and a network that had only those counted as new, so its epoch stayed 0.

## Fix

Any record counts as history. A store of format 1 has no fingerprint, so nothing tells a first migration from a later one, and each one now skips ahead.

The case still failed 3 of 34 runs. The epoch is in seconds, and each origin that catches up without a read quorum raises it by one more, so two migrations
within about 2 s got the same epoch. An origin now waits at its exit until the clock has passed its epoch. Delaying its votes instead would also cover a kill,
but would slow every restore. Two restores of all origins within 3 s, with a SIGKILL between them, can still share an epoch.

## Cost

Sequence numbers and channel versions after a migration from format 1 have 16 digits. An origin that is stopped within seconds of a restore exits up to 5 s later.

## Tests

The case.
