# Read error lets commit install withdrawn version

- **Found by** an independent model tester.
- **Symptom.** After one failed read, a fetch reported a withdrawal, but `commit` installed that version.
- **Cause.** An unreadable `staged-source` counted as no staged version.
- **Fix.** A staged version whose source is unreadable is checked again under the lock, and removed if it stays so. Any other error replaces exit 4. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/read_error_lets_commit_install_withdrawn_version.py`.
