# A better backup does not return a lost channel change

Found by a model tester in a review of the durable reports. Test: the case `better_backup_keeps_fallback_of_channel`.

**Symptom.** The hotfix returned, but the channel stayed on the earlier target.

**Cause.** The first recovery's fallback looked like a change by the studio.

**Fix.** It has the lost change's timestamp, like the tombstone of a lost name, so the next recovery skips it.
