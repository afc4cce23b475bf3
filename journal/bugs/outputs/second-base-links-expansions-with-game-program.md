# A second base links expansions that both have the game's program

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `second_base_links_expansions_with_game_program`, found in a review of [the fix for one such expansion](expansions-with-game-program-delete-each-other.md).

**Symptom.** `dlc/2` deletes `dlc/1`, although it has only its game as `--base`, if that game update has `dlc/1` as a second `--base` and both expansions ship the game's program.
It needs no embargo, unlike [the related case](embargoed-second-base-links-expansions.md). 968c958 does too.

**Cause.** `dlc/1` is an indirect base of `dlc/2`. `find_base_link` treats a link through a second base as weak only if one of the two has dropped a program, or they share none.
Neither holds here, so the link is direct, and the names differ only in their number.

**Not fixed.** No fix was attempted for this case. The first fix for second bases had a wider rule, which [kept the old files of a game](second-base-detaches-earlier-version.md):
two such expansions equal two versions of it.

**Tests.** The case, which is expected to fail.
