# An expansion with the game's program deleted an earlier one

Case `expansions_with_game_program_delete_each_other`, found by an independent model tester (a review of the fixes to outputs).

**Symptom.** `dlc/2` deleted `dlc/1`, if that was a second `--base` of its game and `dlc/2` also had the game's program.

**Cause.** [The narrower fix](second-base-detaches-earlier-version.md) for linked expansions looked only at the programs of the later version.

**Fix.** The link is also weak if the two share no program.

**Cost.** None in speed or format. Two such expansions that both have the game's program equal two versions of it, and still replace each other.

**Tests.** The case.
