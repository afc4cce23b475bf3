# A console remembered a drain for ever

Case `drain_ignores_restarted_router`, found by an independent model tester (operator's tools).

**Symptom.** The upgrade of a fleet without discovery stopped at its second router, because no console returned to the first.

**Cause.** A restarted router without discovery sends no referral, and only a referral cleared the state.

**Fix.** A new session starts from the normal state. A router that still drains says so at once.

**Cost.** None.

**Tests.** The case.
