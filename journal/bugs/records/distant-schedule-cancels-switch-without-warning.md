# A distant command cancelled a switch without a warning

Case `distant_schedule_cancels_switch_without_warning`, by a model developer, from a lead of an independent model tester (history).

**Symptom.** At a round trip of 600 ms, `channel set --at-release` and `unpublish` cancelled a scheduled switch without a warning.

**Cause.** The query for the switch has a timeout of 3 s, because an origin of `3e2d03f` sends no history. It also applied to the query's reads from a majority, which take more round trips.

**Fix.** Only the request for the history has that timeout. The reads take no longer than the vote of the same command.

**Cost.** At 600 ms, `channel set --at-release` beside an earlier switch took 20 s instead of 14 s. Where the query took less than 3 s, nothing changes.

**Tests.** The case.
