# A withdrawal waited for a long copy

Found by an independent model tester.

**Symptom.** A run kept its lock and its first listing until all contents were copied, so no withdrawal, rollback or renewal reached the mirror meanwhile.

**Cause.** It planned once.

**Fix.** It [plans again](../../mirror-runs.md) during the copy.

**Tests.** `test_withdrawal_rollback_and_renewal_do_not_wait_for_a_long_copy`.
