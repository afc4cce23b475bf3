# A pack with a suffixed name and a changed program deletes files of its game

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `suffixed_pack_with_program_deletes_game_files`, found by an independent model tester (a review of the chain of bases).

**Symptom.** `1.0-hd`, which has the game `1.0` as `--base` and changes its program and all textures, deletes the game's audio files. 968c958 does too.

**Cause.** The names are numbered alike, `--base` records the audio files as dropped, and the pack changes the game's executable, so `resembles_suffixed_versions` accepts it
as the game's next version.

**Not fixed.** No fix was attempted. The pack [equals a `1.0-hotfix`](../../product-identity.md#what-remains) that drops those files, up to renaming.

**Tests.** The case, which is expected to fail.
