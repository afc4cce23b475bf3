# A file and a directory of one name deleted a game

`expansion_with_license_directory_deletes_game`, found by an independent model tester (a review of the fixes). `apps/440` had the file `LICENSE`, and
`apps/441` the directory `license`.

**Cause.** The first fix of [numbered-expansions-delete-each-other.md](numbered-expansions-delete-each-other.md) took such a conflict alone for proof
of one product.

**Fix.** It counts only together with a common executable and 1% of the bytes.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/expansion_with_license_directory_deletes_game.py`.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
