# Copied output keeps files of beta base (open)

Case `copied_output_keeps_files_of_beta_base`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** In a copied installation, the update by channel from 1.0 to 1.1 keeps the dropped files
if 1.1 has beta/1 as `--base`, although that has 1.0 as its own base and the program changes.

**Cause.** The fix for `large_expansion_deletes_game_in_copied_output` keeps every file of a base that is named like another product. A regression against 968c958.

**Not fixed.** The two cases differ only in the share of the dropped bytes, and the deletion is the greater harm.
See [product-identity.md](product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
