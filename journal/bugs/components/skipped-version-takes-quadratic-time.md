# Skipped version takes quadratic time

- **Found by** an independent model tester.
- **Symptom.** An update over two deltas of 40,000 small files needed 30 s of CPU time.
- **Cause.** Each spooled piece hashed and listed all sources of its segment.
- **Fix.** The schedule derives both once. The update needs 8.2 s, and the two single ones 14.3 s.
- **Test.** `tests/e2e/cases/components/skipped_version_takes_quadratic_time.py`.
