# A command that waits through a recovery exits 0 without effect

Found by an independent model tester. Test: the case `command_across_restore_reports_false_success`.

**Symptom.** The name stayed published after `unpublish`.

**Cause.** An origin granted every Commit that its record outnumbered, and a recovery outnumbers them all.

**Fix.** It grants that only while it votes, and for a ballot of its epoch. Our first fix tested only the epoch, and failed under load: the recovered records arrive before the epoch starts.
