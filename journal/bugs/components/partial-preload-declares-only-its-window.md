# Partial preload declares only its window

- **Found by** an independent model tester.
- **Symptom.** After an interrupted preload, `rollout` reported 73 of 344 MB.
- **Cause.** A preloaded content announces no requests, so only the window counted.
- **Fix.** The declaration is at least the rest of the plan; `rollout` reports 349 MB.
- **Test.** `tests/e2e/cases/components/partial_preload_declares_only_its_window.py`.
