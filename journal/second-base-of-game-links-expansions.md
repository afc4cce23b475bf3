# Second base of game links expansions (open)

Case `second_base_of_game_links_expansions`, found by an independent model tester (a review of the chain of bases).

**Symptom.** dlc/2 deletes dlc/1, although each has only its game as `--base`, if a game update
between them has dlc/1 as a second `--base` to reuse one of its archives.

**Cause.** The hashes lead from `dlc/2` through the game to `dlc/1`, as they lead from `1.2` through `beta/1` to `1.0`.

**Not fixed.** Requiring a chain of like names is untried, and would keep old files in the second situation.
See [product-identity.md](product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
