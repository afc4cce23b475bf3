# Separating a merged record forgot the other product

`split_record_forgets_other_product`, found by an independent model tester (a review of the fixes). After release 968c958 had merged a game and its
expansion, the fetch that separates them erased the game's record. Until the game's next fetch, an update of the expansion could delete a file that both
list.

**Cause.** `write_product_record` erased every record with a common key.

**Fix.** The merged record stays, under a key that is no name, so only its files can match a version. Removing only the common keys was rejected: the
record would keep the expansion's earlier version names, and a fetch of one would delete the game.

**Cost.** The game's next version needs common paths to replace that record. The record is still erased if the version's name is not under its
channel's parent, and the warning of the separating fetch can name the wrong product.

**Test.** `tests/e2e/cases/outputs/split_record_forgets_other_product.py`.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
