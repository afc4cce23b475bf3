# A refused publish cancels a scheduled switch

Case `refused_publish_cancels_scheduled_switch`, found by an independent model tester (history).

**Symptom.** A `publish --base` under the name of a channel that had only a scheduled switch exited 7, and the channel never switched.

**Cause.** The removal of its aliases fenced the name, which looked unoccupied. The fence took the sequence number of the switch. Any `unpublish` did the same for the aliases of a killed publish.

**Fix.** A scheduled switch occupies the name, so the fence stops before its vote. No fence is needed there: a publish now refuses such a name before it creates aliases, and an earlier one
is fenced by the record that precedes every switch.

**Cost.** None.

**Tests.** The case.
