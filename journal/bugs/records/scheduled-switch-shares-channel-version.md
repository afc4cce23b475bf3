# A scheduled switch and a `channel set` shared one version

Case: `scheduled_switch_shares_channel_version`. Found by two independent model testers (releases, history).

**Symptom.** The target of a switch was released between the Accept and the Commit of a rollback. Consoles got the switch as version 3, the rollback also became
version 3, and `channel wait --after 3` never returned.

**Cause.** The switch is signed in advance for the next slot, and any origin announced it without regard to votes.

| Option | Result |
|---|---|
| An origin does not announce while it sees a vote | Leaves the window in which the vote is on its way |
| Origins run Paxos for the switch | Needs a majority at the release, two more round trips, and requests that origins cannot sign and that released routers drop |
| Every later change skips the switch's number | Each cancelled switch leaves a gap in the versions, and a writer cannot know of a switch that is stored during its vote |
| **Origins reserve the slot** | Built |

**Fix.** An origin that has the switch and knows the release accepts no first vote for that slot. This state follows from its stored records, so it needs no write and survives
a restart. A log is ordered, so a log with the release and without a vote proves the reservation. With a read quorum of those, no majority can accept another record, and the switch is announced.

While an origin is down, the others can be split between a vote and the reservation. A rollback must not wait for that origin, so `channel set` then takes the following number. That is safe
only for a change that does not depend on the previous record, and only if the skipped slot has no vote for a manifest.

**Cost.** A switch needs a read quorum where one origin was enough, and follows the release by one more one-way delay between origins. A `channel set` that was killed after its
Accept prevents the switch, since it may be chosen. No message changes its encoding: the reserved number uses a field that grants left at 0.

**Tests.** The case, `ScheduledSwitchTest` and `ReleaseLinearizabilityTest`.
