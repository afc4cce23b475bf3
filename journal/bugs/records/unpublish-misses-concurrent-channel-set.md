# `unpublish` withdrew the target of a concurrent `channel set`

Case: `unpublish_misses_concurrent_channel_set`. The manual had it as a limit, and an independent model tester (releases) reproduced it.

**Symptom.** Both commands exited 0, and the live channel exited 4.

**Cause.** Each command checked the other name only before its own vote.

| Option | Result |
|---|---|
| An origin refuses the later of the two votes | It would also refuse to complete a chosen vote, for good |
| An accepted channel vote revokes the promises on its target | Fails if the majority that accepts differs from the one that was prepared |
| `channel set` checks afterwards, and restores the old target | Consoles see the broken channel meanwhile |
| **Each checks between its Accept and its Commit** | Built |

**Fix.** The grant of an Accept reports the channels with a vote or record on the name, and a vote or record that withdraws a channel's target. The two majorities share an origin, so at least one command sees the other.
It then retracts its proposal. Paxos allows that here, because only a ballot's owner can commit it: if no higher ballot has adopted the proposal, the owner replaces it by a repeat of the previous record.
`unpublish` then checks the channels again, and counts an unfinished `channel set`. `channel set` decides the unpublish with a vote on the target, and starts again or exits 4.

**Cost.** No round trip without a conflict. A retracted `channel set` raises the version once more. The vote of a killed `unpublish` needed [one more rule](minority-unpublish-withdraws-later-target.md).

**Tests.** The case and `ChannelTest`.
