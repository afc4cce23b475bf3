# A merged expansion that changes the program deleted its game once more

Case `merged_expansion_with_program_deletes_game_once`, found by a model developer reading the product rules.

**Symptom.** 968c958 has merged `1.0` with `moon-alpha`, and has installed the game last. The update of `moon-stable` to `moon-beta` deletes the game, as it does in
that release. The game's next fetch separates the two.

**Cause.** The record and the files equal those of one product whose channel has followed `1.0`, `moon-alpha` and `moon-beta`.

**Fix.** The channel's earlier target refutes the record if it is one of the record's names, is not numbered like the version, and has another index than the installed one.
Requiring it as proof was rejected earlier, because that fails whenever it is unpublished. An unpublished target refutes nothing, so the deletion remains in that case.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** If 968c958 has installed a second channel of one product with unnumbered names last, the first channel replaces it only by overlapping files.

**Tests.** The case.
