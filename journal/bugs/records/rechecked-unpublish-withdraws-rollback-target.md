# An `unpublish` withdrew the target of a rollback

Case `rechecked_unpublish_withdraws_rollback_target`, found by an independent model tester (history).

**Symptom.** A channel left a version and returned to it during one `unpublish` without `--force`. Both commands exited 0, and the live channel was not found.

**Cause.** The command ignored every channel that it had checked once, also one that pointed elsewhere then. It did so because an outdated vote or switch can make an origin report a channel for good.

**Fix.** If the grants for a public name report such a channel again, the command reads it again before it goes on. After the Accept this is exact: an earlier `channel set` shows in the read, and a later one meets the vote.

Rejected: to end the vote and check outside it, as for the first report. With a permanent report, that never ends.

**Cost.** Up to two more reads per channel that an origin keeps reporting.

**Tests.** The case.
