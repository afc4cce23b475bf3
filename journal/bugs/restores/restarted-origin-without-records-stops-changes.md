# An intact origin without records stops changes

Found by a model tester in a review of the durable reports. Test: the case `restarted_origin_without_records_stops_changes`.

**Symptom.** It had missed the first publish, and restarted while another origin was down. Publishes exited 3.

**Cause.** Our fix for started empty stores made it count as empty everywhere.

**Fix.** It still vouches for nothing, but counts itself beside another intact store.
