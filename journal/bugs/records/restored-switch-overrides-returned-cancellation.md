# A restored switch overrode its own cancellation

Case `restored_switch_overrides_returned_cancellation`, found by an independent model tester (a check of the last fixes). It was a regression; `968c958` passes.

**Symptom.** A `channel set` to a hotfix had cancelled a scheduled switch. All origins were restored from an earlier backup, after the release time, and a router returned 2 s late. The cancelled version stayed live,
and consoles with the hotfix exited 3.

**Cause.** [An attempted fix](returning-router-undoes-restored-switch.md) dropped every record that had the number of a switch, also the channel's newest acknowledged change.

**Fix.** That rule is removed. The last acknowledged record wins again.

**Cost.** `returning_router_undoes_restored_switch` is open again. It leaves consoles on the previous version, which is the smaller harm.

**Tests.** The case.
