# A stored record counts as content

Found by an independent model tester. Test: the case `live_backups_point_channel_to_lost_content`.

**Symptom.** The recovery moved the live channel to a version that no origin had, and no origin became ready.

**Cause.** `tar` copies `content/` before `records/`, and the planner tested only the content of reported records.

**Fix.** One test for every record in [the plan](../../recovery-plan.md).
