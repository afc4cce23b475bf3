# Large expansion deletes game in copied output

Case `large_expansion_deletes_game_in_copied_output`, found by an independent model tester (a review of the chain of bases).

**Symptom.** In an output without its state directory, the update of an installed expansion deletes
its game, if the expansion has twice the game's bytes, changes its program and has it as an indirect base.

**Cause.** The game had to hold a third of all present bytes, which include the expansion.

**Fix.** The files of a base whose numbered name differs in a word always stay. That also keeps what `1.1` drops from `beta/1` in a copied installation.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
