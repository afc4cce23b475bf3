# Preload blocks overriding pack

- **Found by** an independent model tester.
- **Symptom.** A pack that fitted only without its preload failed each time.
- **Cause.** The decision to erase the preload omitted the copies.
- **Fix.** The plan of the shared paths lists its copies, and each space check and estimate counts that list.
- **Test.** `tests/e2e/cases/components/preload_blocks_overriding_pack.py`.
