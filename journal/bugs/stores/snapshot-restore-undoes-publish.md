# A disk snapshot undid an acknowledged publish

Found by an independent model tester (operator). Case: `snapshot_restore_undoes_publish`.

## Symptom

Origins 0 and 1 of three committed a name. The disk of origin 0 returned to a snapshot, and origin 1 was down. Origins 0 and 2 denied the name, and
committed other content. [name-history.md](../../name-history.md) had accepted this to keep publishing with 2 of 3 origins.

## Cause

A snapshot preserves the fingerprint, so the origin counted its own store as intact, and with it had a read quorum.

## Fix

No origin believes that a store is intact until that store has caught up in its present run. Of the stores that only look intact, it deducts as many as can be
snapshots, (N - 1) / 2, before it counts the read quorum. Reaching all origins is still enough.

The deduction blocked the retirement of one of three origins: the first survivor to restart still saw the count 3 at the other. An origin whose count has just
been lowered therefore omits it if it reaches as many origins as its new count.

## Rejected options and wrong guesses

- Trusting the own store if one other origin has kept running. That origin may have been cut off during the commit, which it cannot tell from a failure of the third.
- Also requiring that it heard the third one a moment ago. A paused process reads old packets as new ones, and a rollback takes under a second on a loop device.
- A lease, under which no origin acknowledges a change without a peer until that peer's lease has expired. It is sound, but needs periodic messages between idle
  origins, a new field in every answer, and a wait in each vote at the start of a partition. Not built.
- Believing only origins that have caught up. That also covers two snapshots among four origins, but three of four could then not publish after a power failure.

## Cost

Availability, after a restart without a [witness](restart-beside-stopped-origin-blocks-release.md), such as a reboot. With 3 origins of which one is down, a restart of another stops changes and confirmations until the first returns, is replaced or is retired. With 5,
the same holds for a restart with two down, or two restarts at once with one down. With 2 and 4 origins, only a restart beside a wiped store waits longer. Fetches continue.

These tests restarted an origin while one of three was down, and now let it catch up first: two of `RemovalTest`,
`ScheduledSwitchTest`, and one of `test_name_history.py`. The promise checker no longer demands progress in these states.

## Tests

The case, and `MembershipTest.SnapshotDoesNotVoteWithARunningOriginThatHasMissedThePublish`. `LinearizabilityTest` now restores snapshots at every origin count, two
at once among five, and beside other disk losses.
