# A better backup returns the internal names of a withdrawn version

Found by a model tester in a review of the durable reports. Test: the case `better_backup_returns_deltas_of_withdrawn_version`.

**Symptom.** They were published again below a version that was unpublished while it was lost.

**Cause.** The planner skipped their loss markers, and kept every stored part.

**Fix.** A part with a loss marker returns only with its version.
