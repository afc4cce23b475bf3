# Catching up gave up on a log that was still loading

Found by an independent model tester (origins). Case: `large_log_lets_snapshot_undo_publish`.

## Symptom

With 500 names and one origin 400 ms away, a snapshot and a lagging origin replaced an acknowledged publish, although all three were reachable.

## Cause

A read of the logs ends after 3 s. `Membership` took that end for "every reachable origin has reported", also while a log was arriving at 32 entries per round trip.

## Fix

An origin disregards a read during which a missing log has grown, and repeats it. A log that has not grown for 3 s still counts as unreachable, so a router that
advertises a route and drops its messages cannot block the vote. The [deduction for snapshots](snapshot-restore-undoes-publish.md) closes this case by itself; the repeat
also covers more snapshots than it deducts.

## Cost

An origin votes only after it has loaded the log of the most distant origin.

## Tests

The case.
