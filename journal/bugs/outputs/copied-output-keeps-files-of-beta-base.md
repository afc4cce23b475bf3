# Copied output keeps files of beta base (open)

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `copied_output_keeps_files_of_beta_base`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** In a copied installation, the update by channel from 1.0 to 1.1 keeps the dropped files
if 1.1 has beta/1 as `--base`, although that has 1.0 as its own base and the program changes.

**Cause.** The fix for `large_expansion_deletes_game_in_copied_output` keeps every file of a base that is named like another product. A regression against 968c958.

**Not fixed.** No rule can delete here and keep every expansion. Rename `1.0`, `beta/1` and `1.1` to `episode/1`, `preview/2` and `episode/2`, of which each has the previous
one as its base to reuse an engine. The indexes, plans and records are then the same, and the dropped archive is the first episode. The deletion is the greater harm.
Skipping a base of which the version drops nothing would also let `moon/1.0` delete the game that is the base of `moon-beta/1`. Neither rule was built.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
