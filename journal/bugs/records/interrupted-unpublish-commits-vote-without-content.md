# An interrupted unpublish commits a vote without content

Case: `interrupted_unpublish_commits_vote_without_content`. It was open. [abandoned-votes.md](../../abandoned-votes.md) had the first step, and we reproduced the rest on real processes.

**Symptom.** A publish is killed during its vote, and the disks of both holders are replaced. While the third origin is down, an `unpublish` of the name is killed too.
The name is then published without content. A publish of other bytes exits 7, and the origins report that they are not ready, because they lack a content. A repeated `unpublish` ends both.

**Cause.** Only the promises of all origins permit the cancellation of a vote. An unpublish must not wait for them, so it commits the vote, and withdraws the name in the next slot.

**No fix was built.** A tombstone in the vote's slot could tie with a record on the origin that is down, and the earlier entry shows why the slot cannot be skipped.
Refusing the unpublish would let one origin that is down block a withdrawal.

**Fixed later**, with [the explicit recovery](../../explicit-recovery.md).
