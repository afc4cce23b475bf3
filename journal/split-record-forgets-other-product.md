# Separating a merged record forgets the other product

`split_record_forgets_other_product`, found by an independent model tester (a review of the fixes). After release 968c958 had merged a game and its
expansion, the fetch that separates them erases the game's record. Until the game's next fetch, an update of the expansion can delete a file that both
list.

**Cause.** `write_product_record` erases every record with a common key.

**Fix.** None yet; the case is an expected failure. Removing only the common keys is unsafe: the record would keep the expansion's earlier version
names, and a fetch of one would delete the game.

**Cost.** None.

**Test.** `tests/e2e/cases/outputs/split_record_forgets_other_product.py`.
