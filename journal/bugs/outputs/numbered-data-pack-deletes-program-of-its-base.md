# A numbered data pack deleted the program of its base

Case `numbered_data_pack_deletes_program_of_its_base`, from a lead of an independent model tester (a second review of the chain of bases).

**Symptom.** `game-2`, a pack without a program that overwrites the archives of its `--base` `game-1`, deleted the game's program.

**Cause.** The rule for `renamed_program_detaches_numbered_build` required most paths and half of the bytes, but no program in the new version.

**Fix.** That rule no longer applies if only one of the two has a program.

**Cost.** `build-8` keeps the only program of `build-7` if it drops it without a replacement.

**Tests.** The case.
