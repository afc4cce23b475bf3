# A killed `unpublish` withdrew the target of a later `channel set`

Case: `minority_unpublish_withdraws_later_target`. Found by an independent model tester that reviewed [the check of the channels](unpublish-misses-concurrent-channel-set.md).

**Symptom.** The vote of a killed `unpublish` was on one unreachable origin. A rollback to that name succeeded. After the origin returned, another command completed the vote.

**Cause.** Only the owner of a proposal checked the channels.

**Fix.** A publisher that finds a foreign vote to withdraw a channel's public target cancels it. The vote may be chosen, so that needs the promises of all origins, like [a vote without content](../../abandoned-votes.md).
A vote on the target in every `channel set` would also close the slot, but makes all channels of one target preempt each other.

**Cost.** A killed `unpublish --force` can be cancelled too. While an origin is unreachable, other commands on that name exit 3, and an `unpublish` completes the vote. The case is the test.
