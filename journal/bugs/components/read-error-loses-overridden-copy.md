# Read error loses overridden copy

- **Found by** an independent model tester.
- **Symptom.** One read error displaced the game's intact file instead of storing it.
- **Cause.** The overlay reused the scan's hash, in which a failed read matches nothing.
- **Fix.** An occupant that matches no version is read again.
- **Test.** `tests/e2e/cases/components/read_error_loses_overridden_copy.py`.
