# A stalled backlog ends in 0 s

An independent model tester found it in release 0.5.0.

**Symptom.** `expected_end_s` was 0 for 974 MB.

**Cause.** A rate of 0 gave a time of 0.

**Fix.** The time is null, and the text shows the backlog.

**Test.** `rollout_reports_end_of_stalled_backlog`.
