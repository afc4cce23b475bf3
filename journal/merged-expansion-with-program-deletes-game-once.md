# A merged expansion that changes the program deletes its game once more (open)

Case `merged_expansion_with_program_deletes_game_once`, found by a model developer reading the product rules.

**Symptom.** 968c958 has merged `1.0` with `moon-alpha`, and has installed the game last. The update of `moon-stable` to `moon-beta` deletes the game, as it does in
that release. The game's next fetch separates the two.

**Cause.** The record and the files equal those of one product whose channel has followed `1.0`, `moon-alpha` and `moon-beta`.

**Not fixed.** Requiring the channel's earlier target as proof would keep the old files of each ordinary update with unnumbered names whose predecessor is unpublished.
See [product-identity.md](product-identity.md).

**Tests.** The case, which is expected to fail.
