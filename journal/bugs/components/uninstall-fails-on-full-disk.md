# Uninstall fails on full disk

- **Found by** an independent model tester.
- **Symptom.** `uninstall` could not free a full disk, and its partial copy took the rest.
- **Cause.** It copied each restored file first.
- **Fix.** A stored file is restored by a hard link where the volume has them, and a failed copy is removed.
- **Test.** `tests/e2e/cases/components/uninstall_fails_on_full_disk.py`.
