# Link of pack blocks game and uninstall

- **Found by** an independent model tester.
- **Symptom.** After a pack's link had replaced an empty directory, the game's fetch and the pack's uninstall each asked for the other.
- **Cause.** The first replacement was allowed, and the second refused as that of a user's link.
- **Fix.** The first is refused, and a link that another version lists is displaced.
- **Test.** `tests/e2e/cases/components/link_of_pack_blocks_game_and_uninstall.py`.
