# An origin that was restored during a publish confirmed data that it had lost

Found by an independent model tester (history). Case: `restored_origin_counts_as_holder_of_base`.

## Symptom

`publish --base` exited 0. One of its two origins had returned to a backup after it had verified the reused data, and could not serve the version alone.

## Cause

The publisher remembers by store ID which origins have verified the aliases, and a backup has the same ID.

## Fix

An origin confirms a tree only once it has caught up, and holds every committed alias of that version.

## Rejected options and wrong guesses

Remembering the run instead of the store would fail a publish after every restart of an origin.

## Cost

A publish waits, or exits 3, while such an origin copies the reused data.

## Tests

The case.
