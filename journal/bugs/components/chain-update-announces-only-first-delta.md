# Chain update announces only first delta

- **Found by** an independent model tester.
- **Symptom.** An update over four deltas declared one, so `rollout` reported 22 of 124 MB.
- **Cause.** The declaration covered only the running batch of frames.
- **Fix.** It is at least the rest of the plan; `rollout` reports 128 MB.
- **Test.** `tests/e2e/cases/components/chain_update_announces_only_first_delta.py`.
