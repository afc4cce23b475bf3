# The backlog omits a few large fetches

An independent model tester found it in release 0.5.0.

**Symptom.** `rollout` reported 224 of 1,030 MB.

**Cause.** Each remainder was limited to 4 times the upper quintile, against false declarations.

**Fix.** Reports use the whole sum. Only the order and the overflow use the limit.

**Test.** `rollout_understates_mixed_backlog`, `ReportsTheWholeBacklogOfAFewLargeFetches`.
