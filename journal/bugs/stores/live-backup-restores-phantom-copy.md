# A restored backup claimed a content that it lacked

Found by an independent model tester (operator). Case: `live_backup_restores_phantom_copy`.

## Symptom

`tar` listed `content/` before a publish and read `records/` after it. The restored origin was ready at once, so the operator replaced the other
holder's disk, and the name was lost. Beside a looping publisher, 2 of 4 plain `tar` backups had such a content.

## Cause

The origin believed the flag `is_content_complete` of each record. Only a read or the scrub, 10 min after the start, looked at the files.

## Fix

Every start checks that each content has a payload file of the full size. Without the file, the record is rewritten as incomplete, and replication copies
the content. A store whose fingerprint has changed verifies every content, because a file that was copied during its transfer has holes at its full size.
Unverified contents count in `replication_backlog`, and so in `/readyz`. The file `unverified` makes a restart resume.

## Rejected options and wrong guesses

- Marking every content as damaged would have reused the repair. But a damaged holder withdraws its copy, so after a restore of all origins the holders
  would have withdrawn intact content in turns.
- Delaying the vote until the verification ends needs no new file, but a restore of all origins would then stop all publishes for hours.

## Cost

A restored, copied or migrated store is not ready until it has read all content once. It serves and votes meanwhile. Each start makes one `stat` per publication.

## Tests

The case, `RestoreTest` and `RestoredContentTest`.
