# A leftover `channel set` pointed a live channel to an unpublished name

Case `minority_channel_set_revives_unpublished_target`, found by an independent model tester (history). `968c958` has the fault too.

**Symptom.** A `channel set` died with its vote on one origin, and its target was unpublished without `--force` while that origin was down. A later `channel set --at-release` exited 0, and fetches of the channel exited 4.

**Cause.** A command completes the unfinished vote of another first. The grants showed that the target was withdrawn, but only a command's own proposal was checked against them. `--at-release` then repeated that pointer.

**Fix.** No command commits a switch whose grants show a withdrawn target while all origins can be asked. It prepares again, and their promises prove that no origin has committed the vote or will, so it
repeats the channel's previous record instead. That also covers a `channel set` whose own vote another command has taken up.

**Rejected option.** Cancelling with a majority: an unreachable origin may have the committed record, if the unpublish had `--force`.

**Cost.** While an origin is down, such a vote makes `--at-release` exit 3. A plain `channel set` or an `unpublish` of the channel must not wait, so it completes the vote and then replaces it. The channel is not found
for those few round trips.

**Tests.** The case, and `WithdrawnTargetVoteTest`.
