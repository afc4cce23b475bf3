# A merged expansion without a number was deleted once more

Case `merged_unnumbered_expansion_is_deleted_once`, found by a model developer reading the product rules.

**Symptom.** After 968c958 had merged `1.0` and `moon`, the game's update by its channel deleted the expansion.

**Cause.** `moon` looks like a second channel, so the record counted as one product.

**Fix.** An unconfirmed channel also needs its earlier target as proof if the files resemble a game and an expansion with `--base`; see
[product-identity.md](../../product-identity.md).

That alone did not fix it: `--base` then connected 1.1 to the unconfirmed `1.0`. Paths that the installed tree has dropped now connect it only to a
lower number.

**Cost.** Such an update can keep old files if the earlier target is unpublished.

**Tests.** The case, which failed before the fix.
