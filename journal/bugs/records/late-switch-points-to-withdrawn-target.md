# A late switch moved a channel to a withdrawn target

Case `late_switch_points_to_withdrawn_target`, found by an independent model tester (history). Release `968c958` has the bug too.

**Symptom.** `channel set --at-release` and an `unpublish` without `--force` both exited 0 around the release, and the live channel was not found.

**Cause.** The switch was stored after the origins had accepted the `unpublish`, so they had not reported it. It was due at once, and the origins made it without looking at the votes on its target.

| Option | Result |
|---|---|
| The command looks up the target after the store | It [is needed too](switch-misses-concurrent-unpublish.md), but the command can be paused or killed before it |
| An origin with such a vote does not reserve the channel's version | Its log could show the reservation and then a vote for that version, so two records could share it. Rejected |
| **An origin with such a vote does not count for the switch** | The majority of the `unpublish` and the read quorum of the switch share an origin. That one has either reported the switch or shows the vote |

**Fix.** `SwitchScheduler` counts an origin only if its log has no open vote that withdraws the target. The copy of that log must have reached the version at which the origin confirmed the switch,
and the own log counts once the switch is written, because a vote appears in a log only when it is durable.

**Cost.** If such an `unpublish` is killed after a majority has accepted it, the switch stays due, and reserves the channel's next version, until a command on the target decides that vote. A vote of a minority delays nothing while the other origins are up.
Origins of `968c958` make the switch as before. The formats and messages are unchanged.

**Tests.** The case, and `LateSwitchTest`. No test delays a log behind the confirmation of its origin.
