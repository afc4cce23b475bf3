# Progress had to exceed the highest sum

Case `prefetch_times_out_despite_progress`, found by an independent model tester (operator's tools).

**Symptom.** `prefetch --all` reported no progress while a restarted router downloaded at its full rate.

**Cause.** The deadline moved only when the sum over all routers exceeded its maximum.

**Fix.** It moves when any router reports more than it did before.

**Cost.** None.

**Tests.** The case.
