# Adoption beyond 8 versions keeps old file

- **Found by** an independent model tester.
- **Symptom.** A directory that was 12 versions behind kept its dropped file.
- **Cause.** The index lists the retired paths of 8 versions. Without one of them no search started, and a path outside the scan counted as a match.
- **Fix.** A partly present version starts the search, which reads those paths.
- **Test.** `tests/e2e/cases/components/adoption_beyond_8_versions_keeps_old_file.py`. Also `ComponentCoexistenceTest`.
