# An expansion deleted a game that release 3e2d03f had installed

`expansion_deletes_game_of_earlier_release`, found by an independent model tester (updates). One path that the game had dropped and a common license
sufficed, and so did an override of the program and half of the bytes.

**Cause.** A record without a name had an undocumented, weaker rule.

**Fix.** Such a record has the rules for unrelated names. `--base` counts if it explains most missing paths, most paths are common, and no executable
is dropped. See also [numbered-expansions-delete-each-other.md](numbered-expansions-delete-each-other.md).

Those rules alone broke `test_both_releases_alternately_update_one_output`: without a name, a successor that renames most files equals an expansion
with its game as the base. The fetch now looks up the names that precede its own number. A guess counts only if its index equals the installed one.

**Cost.** The first update of such an installation can take about 20 lookups. It keeps the old files, with a warning, if it renames most of them and
finds no name.

**Test.** `tests/e2e/cases/outputs/expansion_deletes_game_of_earlier_release.py`.
