# Read error keeps bytes of uninstalled pack

- **Found by** an independent model tester.
- **Symptom.** After one read error, an uninstall left the pack's bytes in the game's file.
- **Cause.** An unreadable file counted as the player's.
- **Fix.** The read is repeated, a damaged file is displaced, and any other error fails the command.
- **Test.** `tests/e2e/cases/components/read_error_keeps_bytes_of_uninstalled_pack.py`.
