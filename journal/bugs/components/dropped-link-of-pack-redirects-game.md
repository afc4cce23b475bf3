# Dropped link of pack redirects game

- **Found by** an independent model tester.
- **Symptom.** A link that a pack had dropped stayed, counted as a moved directory, and led an update out of the output.
- **Cause.** The link had replaced another component's empty directory, and no record kept it.
- **Fix.** A link may not replace such a directory, and a dropped entry that cannot make way fails the update.
- **Test.** `tests/e2e/cases/components/dropped_link_of_pack_redirects_game.py`.
