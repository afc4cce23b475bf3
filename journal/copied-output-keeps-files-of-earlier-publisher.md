# Copied output keeps files of earlier publisher (open)

Case `copied_output_keeps_files_of_earlier_publisher`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** In a copied installation, the update by channel from 1.0 to 1.2 keeps the dropped files
if release 3e2d03f has published 1.1, although each has its predecessor as `--base`.

**Cause.** The fix for `unpublished_expansion_base_deletes_copied_game` distrusts a base without a name. A regression against 968c958.

**Not fixed.** The two cases differ only in why the name is missing, and the deletion is the greater harm.
See [product-identity.md](product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
