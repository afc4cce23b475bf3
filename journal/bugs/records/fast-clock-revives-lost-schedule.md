# A fast clock revived a lost schedule

Case `fast_clock_revives_lost_schedule`, found by an independent model tester (review of the fixes).

**Symptom.** All origins were restored twice within an hour, and a postponement was confirmed. A router then returned a lost release time, which won if
one clock was 60 s ahead and another origin had restarted. `968c958` fails too.

**Cause.** [The fix for two restores](second-restore-revives-lost-schedule.md) asks whether the current record is from the backup. It guessed that at each start, from
the time of the record's file and an epoch that the fastest clock had set.

**Fix.** The origin decides once, when it catches up, and stores a `.restored` record for each manifest of the backup whose slot looks like a later vote. No clock takes part.
A store counts as restored with the others if it is a copy, the epoch has risen since it was taken, and no read quorum of the stores that it knew is intact. A restored store gets a new member ID,
so an origin that catches up last still sees this. A single restore writes no mark.

The epoch of a restore is now the median of the reported clocks. A clock that was ahead by an hour gave one origin a later minimum slot than the one that the others had voted with.

| Rejected option, by reasoning | Why |
|---|---|
| An epoch that rises with every restore | The epoch does that already, but a record that keeps its content must keep its epoch: released consoles would take it for a new publication, to which no channel resolves |
| Slots in a unit that grows with the age of the manifest | Both restores start from the same state, so only the clock separates them. Any unit allows more changes than units between two restores |
| Mark whenever the epoch has risen | Origins that catch up together differ by one epoch each, so a moved store would mark its current records |
| Mark only if this origin raises the epoch | The last origin finds two current ones, and a router that has only this neighbor would lose its changes |

**Cost.** A new record type in store format 2, which `968c958` ignores. One file per name that has changed between two restores within an hour and is in the second backup.
One stat per record less at each start.

**Limit.** [A third restore](third-restore-revives-lost-schedule.md).

**Tests.** The case, and `LostRecordTest`.
