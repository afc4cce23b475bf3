# Votes whose content is lost

A publisher was killed after its Accept step, and the disks of both holders were then replaced in turn. Each replacement
adopted the vote, as Paxos requires, but replication copies only committed contents. The next publisher completed the vote, so
the name was published with no copy, and its own publish exited 7.

| Option | Result |
|---|---|
| Ignore a vote when the prepared majority has no copy | Rejected. An unreachable origin may have the committed record and have shown it to a client. Two records would then share a sequence number |
| Skip the vote's sequence number, and propose the next one | Rejected. If only a minority accepts that proposal, the first publisher can resume and be acknowledged. A third one then completes the skipping vote over it |
| Replicate the contents of pending votes | Rejected. It narrows the window but does not close it, and copies gigabytes that may never be published |
| Cancel the vote after promises from all origins, and let promises also refuse commits | Chosen |

The chosen option is Paxos with flexible quorums. For a vote without a copy, a value counts as chosen once *one* origin has
stored its record, so the prepare quorum must be *all* origins. That needs the commit request to carry its ballot. The
cancellation is a tombstone of its own, and the new change takes the following number, so a replay of the old signed record cannot
tie with an acknowledged one.

One surviving copy completes the vote. Cancelling then would be wrong after a single lost disk: that disk may have had the record, and
a client may have fetched it.

An upload record did not say whether its files were complete, so after a restart a third origin's partial upload looked like
a copy, and a holder's copy like a partial upload. It now has that flag, for one more record write per holder.

Two cases remained, and both need every copy to be lost. If the only origins that had the committed record also lose their disks, a
client may have seen a name that is later cancelled; that [now needs a third disk](bugs/records/fetched-minority-record-is-cancelled.md). And an unpublish that cannot reach all origins commits the vote and then
withdraws it, because a withdrawal must not wait; it [can be interrupted in between](bugs/records/interrupted-unpublish-commits-vote-without-content.md).
