# Open: a restored switch blocks installed consoles

Case `restored_switch_blocks_installed_console`, found by an independent model tester (a check of the fixes for restores).

**Symptom.** The backup has a scheduled switch, and a repeat of its command is lost in a restore of all origins. Consoles that have saved the lost record exit 3 after the release, until the next `channel set`.
With `968c958` they stay at the old version.

A router that returns the lost record before the release cancels the switch without a warning. After the release, it undoes the switch.

**Cause.** The publisher has signed the switch with its number, so the origins cannot move it into the epoch of the restore. It ties with the first lost record, and is older than any further one.

**Fix.** Open; no attempt was built for consoles. [An attempt to resolve the tie in origins and routers](returning-router-undoes-restored-switch.md) was reverted. In consoles, it would also change the
protection against replays, and help only after exactly one lost change. A repeated `channel set --at-release` after the restore avoids all of it, and the manual says so.

**Cost.** None.

**Tests.** The case, which is expected to fail.

**Fixed later**, with [the explicit recovery](../../explicit-recovery.md).
