# A restart beside a stopped origin blocked a scheduled release

Found by an independent model tester (a check of the first fix). Case: `restart_beside_stopped_origin_blocks_release`.

## Symptom

One origin of three was down, and the process of another restarted. The scheduled release did not happen, and `release` exited 3.

## Cause

The [deduction for snapshots](snapshot-restore-undoes-publish.md). Its cost had been recorded for changes, but a release needs current origins too, because it must see every postponement.

## Fix

Nothing on a disk can show that the disk has not gone back, but the host's memory can. An origin that has caught up keeps a link in `/dev/shm` whose target is the digest of its
latest marker, and replaces it with every marker, before the write is acknowledged. A store that matches the link at the start is not deducted. A mismatch removes the link,
and only catching up creates one, so a snapshot cannot earn it by restarting twice. Peers learn of it from `replicated_version`, which an intact origin otherwise reports as 0.

## Rejected options and wrong guesses

A regular file would occupy a page of `/dev/shm`, and would have to be opened in a directory that every user can write.

## Cost

A few operations on tmpfs per record, and one link per store that remains until the next reboot. After a reboot, or in a new container, the deduction still applies. A witness is
wrong if the store has run on another host in between and returns to exactly the state in which it left.

## Tests

The case. `snapshot_restore_undoes_publish` and `large_log_lets_snapshot_undo_publish` roll a disk back under a witness.
