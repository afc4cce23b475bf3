# An overtaken `channel set` exits 3

Case `overtaken_channel_set_exits_unavailable`, found by an independent model tester (history).

**Symptom.** With all origins up, a `channel set` exited 3 if other commands changed the channel twice during its vote. Of three build servers that set one channel, 5 of 16 commands did.

**Cause.** An origin keeps only the newest record of a name. It hides whether another publisher has completed the vote, and a second proposal could undo a later change.

**Fix.** The channel's history shows it. If that has the command's record, the command reports its version. If it has every version since the first proposal, and none is the command's,
the command starts again, until `--timeout`. With a gap in the history it still exits 3, as when it names only an origin that was cut off.

**Cost.** One more query, only after such a collision.

**Tests.** The case.
