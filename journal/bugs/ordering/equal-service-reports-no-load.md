# A router with equal service reports no load

An independent model tester found it in release 0.5.0.

**Symptom.** `rollout` reported 0 of 960 MB, and a slow router collected the crowd of its region.

**Cause.** It accepted no declarations, and a missing report counts as room.

**Fix.** A router accepts declarations with either policy. A router of an earlier release still seems to have room.

**Test.** `rollout_reports_no_backlog_with_equal_service`, `equal_service_router_traps_crowd`.
