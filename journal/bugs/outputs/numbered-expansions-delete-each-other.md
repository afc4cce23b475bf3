# Expansions deleted each other, or their game

`numbered_expansions_delete_each_other`, found by an independent model tester (updates). `dlc/1002` deleted the files of `dlc/1001` if both overwrote
one large file, and an expansion that had its game as `--base` deleted the game.

**Cause.** Both met a rule for versions: a similar name with one changed file, and any name with a dropped file and a common executable.

**Fix.** A deletion now needs evidence that an expansion does not produce by accident; docs/updates.md has the rules. One changed file or one common
executable no longer counts. `--base` counts only if it explains most of the missing paths, and if the names are numbered alike or the overlap is
large. Otherwise the files stay, and the fetch warns.

- **Still open, as `version_without_base_keeps_stale_file`:** `app/2` without `--base` leaves a file of `app/1` if the two share only a readme. No rule on the published data can fix that. `dlc/1001` and `dlc/1002` with a common license have the same names, paths and hashes up to renaming, and must not delete each other. Only the publisher knows, and says so with a channel or `--base`.
- A rule without any overlap heuristic was considered. Every numbered version without `--base` would then have displaced all files that it changes, at each update.
- The stricter rules first refused an update that replaces a directory with a file, because the directory counted as another product's. Two such trees cannot be installed together, so that conflict counts as evidence, but only with a common executable.

**Cost.** A version without `--base` and without a channel is installed beside its predecessor unless they share most paths. So is one with `--base`,
an unrelated name and few common paths. Its changed files are then displaced instead of deleted.

**Test.** `tests/e2e/cases/outputs/numbered_expansions_delete_each_other.py`, and `ProductIdentityTest.NumberedExpansionsKeepTheirFiles` and
`ExpansionWithItsGameAsTheBaseKeepsTheGame`.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
