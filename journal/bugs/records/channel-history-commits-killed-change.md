# `channel history` completed a killed change

Case: `channel_history_commits_killed_change`. Found by two independent model testers (releases, history).

**Symptom.** A `channel set` was killed after its Accept. The channel kept its target until someone ran `channel history`.

**Cause.** Every lookup of a publisher was a ballot, and a ballot completes unfinished votes.

**Fix.** A lookup starts with a Prepare of round 0. Origins of every release refuse it as outdated without a promise, and the refusal carries their records and votes, so it is a read.
`channel history` and the channel check of `unpublish` stop there. The lookup of a target runs a ballot only for an unfinished publish or unpublish of it, and a command that changes the name for any vote.

**Cost.** Two more round trips for a lookup that has to complete a vote. No protocol change.

**Tests.** The case and `ChannelTest`.
