# Listing error omits staged component

- **Found by** an independent model tester.
- **Symptom.** After one failed listing, `commit` exited 0 with one of two components.
- **Cause.** A failed listing of `parked` counted as an empty one.
- **Fix.** `list_staged_directories` returns all staged versions or an error. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/listing_error_omits_staged_component.py`.
