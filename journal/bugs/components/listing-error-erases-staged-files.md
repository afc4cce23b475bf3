# Listing error erases staged files

- **Found by** an independent model tester.
- **Symptom.** After one failed listing, a fetch deleted the staged files of another component.
- **Cause.** A failed listing of `parked` counted as an empty one.
- **Fix.** `list_staged_directories` returns all staged versions or an error. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/listing_error_erases_staged_files.py`.
