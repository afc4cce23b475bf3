# A reserved slot blocked every change of a channel

Case: `reserved_slot_blocks_channel`. Found by an independent model tester that reviewed [the reservation](scheduled-switch-shares-channel-version.md), which caused it.

**Symptom.** A killed `channel set` had votes on two of three origins. After the release, each later change of the channel exited 3.

**Cause.** The third origin refused the reserved slot as outdated. That needs no disk write, so it arrived first, and ended each ballot that the other two were granting. The unit tests had the vote on all origins or one origin down.

**Fix.** The refusal is "unavailable", which publishers of every release wait past. `channel set` prepares again if all answers leave it short of a majority, and can now also skip the slot of a channel's first switch.

**Cost.** If an origin is also down, only a plain `channel set` ends such a split. The case is the test.
