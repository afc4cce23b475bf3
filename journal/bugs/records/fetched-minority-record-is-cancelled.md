# A name that a console had fetched got other bytes

Case: `fetched_minority_record_is_cancelled`. [abandoned-votes.md](../../abandoned-votes.md) had it as open, and an independent model tester (operator) reproduced it.

**Symptom.** A partition left the record of an interrupted publish on its two holders, of five origins. A console fetched it there, unconfirmed. Both disks were lost, and the next publish cancelled the vote.

**Cause.** A holder serves a content as soon as it has the record, and the Commit reached all origins at once.

| Option | Result |
|---|---|
| A holder serves only what it has seen on a majority | After a restart it cannot know that, so one holder would no longer serve alone without a new stored flag and a fourth step |
| Never cancel a vote | Each killed publish whose copies are lost becomes a name without content |
| **Another origin stores the record first** | Built |

**Fix.** If the holders are a minority, the Commit goes to the other origins, and to the holders once one of those has stored it. A cancellation then needs three lost disks, which is a majority of up to five origins.
With six or more, [three specific disks are still enough](three-lost-disks-of-seven-cancel-fetched-name.md).

**Cost.** One round trip and one disk write for a publish that has fewer holders than a majority at its vote.

**Test.** The case. It had required that the record has not reached the other origins, which is the cause, so that condition is gone.
