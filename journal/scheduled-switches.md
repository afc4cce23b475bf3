# Switching a channel at the release

A live channel could not point to a version under embargo, because its consoles would exit 5. An operator had to run `channel set` at the release time.
Origins cannot sign, and shipped consoles reject any new format of a pointer. Only the last option was built.

| Option | Result |
|---|---|
| The command waits, and then sets the channel | The release depends on one workstation again |
| A pointer with two targets | Shipped consoles and routers lose the live channel while a switch is scheduled, and the version does not change at the switch |
| A vote that stays uncommitted | The next command on the channel, even a read, completes it early |
| **The next record, signed in advance and kept by the origins** | Routers and consoles see an ordinary record at the release |

That record takes a slot without a vote, so a publisher can choose another value for the slot. Records with one number were already ordered by their
timestamps. The switch has the timestamp 0 and always loses, which is also how a later change cancels it on an origin that is down.
A change that overlapped the release could share its version with the switch, until origins [reserved the slot](bugs/records/scheduled-switch-shares-channel-version.md).

Scheduling first commits the current target again. That cancels every earlier switch, wherever it is stored, at the cost of waking waiting launchers once.

## History

Replicating past records through the catalog would add them to every router's memory, for a command that only a studio runs. Each origin instead keeps
the records that it has stored, and the command merges them. The records are signed, so any one copy is enough.
