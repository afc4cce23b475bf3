# A concurrent `channel set` cancelled a switch without a warning

Case: `concurrent_set_cancels_switch_silently`. Found by the model that fixed [the missing warning](switch-is-cancelled-without-warning.md), by reading the same code.

**Cause.** `channel set` asks for a switch several round trips before its vote. A switch that was stored in between was cancelled, and both commands exited 0 silently.

**Fix.** `channel set` also warns if the grants of its Accept show a switch. `--at-release` reads the channel after it has stored the switch, and warns of a vote or a later record. One of the two sees the other.

**Cost.** One more read for `--at-release`. The case is the test.
