# Second base of game links expansions

Case `second_base_of_game_links_expansions`, found by an independent model tester (a review of the chain of bases).

**Symptom.** dlc/2 deletes dlc/1, although each has only its game as `--base`, if a game update
between them has dlc/1 as a second `--base` to reuse one of its archives.

**Cause.** The hashes lead from `dlc/2` through the game to `dlc/1`, as they lead from `1.2` through `beta/1` to `1.0`.

**Fix.** A version that shares no program with the installed one, or has dropped one, can be an expansion. A link through one of the several bases of a version in between counts
only if like names lead along it, or if the files agree as those of two branches do. The dropped paths do not count either, because they come through the same base.
The record stores which hashes are secondary, so that `dlc/1` does not delete an installed `dlc/2`.

| Rejected | Why |
|---|---|
| A chain of like names for every indirect base | It keeps old files from `1.0` through `beta/1` to `1.2`, and a rollback does not have the names |
| Ignoring the additional bases | The dropped paths then connect the two, unless their game is installed and has more files |
| The base with the smallest delta as the predecessor | It was built; see [second-base-detaches-earlier-version.md](second-base-detaches-earlier-version.md) |

**Cost.** A secondary link between dissimilar trees fetches the names of the bases. No format version changes. [A game under embargo](embargoed-second-base-links-expansions.md) still links the expansions.

**Tests.** The case, `AdditionalBaseOfAGameDoesNotConnectItsExpansions` and `AdditionalBaseConnectsTheBranchesOfOneProduct`.
