# One unresolved address fails `rollout`

Found by an independent model tester, on real processes. It is open.

**Symptom.** With two `--via` options, of which one is a DNS name that does not resolve, `rollout` exits 3. `info` continues with the other address.

**Cause.** `run_rollout` throws at the first failed lookup, instead of using `resolve_endpoints`. By the code, one line of `--inventory` does the same.

**Test.** The case `rollout_fails_on_one_unresolved_address`, which is expected to fail, and passes with `CONTROL=1`.
