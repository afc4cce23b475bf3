# Preloads exhaust descriptors

- **Found by** an independent model tester.
- **Symptom.** With 31 preloaded components and 1,024 descriptors, each fetch failed.
- **Cause.** Each file of each preload stayed open.
- **Fix.** A file is opened at its first read, and an output keeps at most 64 open for reading.
- **Test.** `tests/e2e/cases/components/preloads_exhaust_descriptors.py`.
