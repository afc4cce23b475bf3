# Adoption of subset keeps deleted file

- **Found by** an independent model tester.
- **Symptom.** An adoption selected a version that only drops a file, so that file stayed.
- **Cause.** The search ended at the first match.
- **Fix.** It continues while the output has a file that the match has retired.
- **Test.** `tests/e2e/cases/components/adoption_of_subset_keeps_deleted_file.py`. Also `ComponentCoexistenceTest`.
