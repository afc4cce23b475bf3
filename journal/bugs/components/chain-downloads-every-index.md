# Chain downloads every index

- **Found by** an independent model tester.
- **Symptom.** A console that was 16 versions behind downloaded 11.7 MB, and one that was 18 behind 1.3 MB.
- **Cause.** The indexes of a chain were downloaded before its cost was compared.
- **Fix.** A chain whose indexes cost more than the best schedule is skipped. Both download 1.3 MB.
- **Test.** `tests/e2e/cases/components/chain_downloads_every_index.py`.
