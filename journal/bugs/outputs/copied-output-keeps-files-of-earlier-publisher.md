# Copied output keeps files of earlier publisher

Case `copied_output_keeps_files_of_earlier_publisher`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** In a copied installation, the update by channel from 1.0 to 1.2 keeps the dropped files
if release 3e2d03f has published 1.1, although each has its predecessor as `--base`.

**Cause.** The fix for `unpublished_expansion_base_deletes_copied_game` distrusts a base without a name. A regression against 968c958.

**Fix.** The fetch finds the missing name by the hash of the base; see [expansion-of-earlier-publisher-deletes-copied-game.md](expansion-of-earlier-publisher-deletes-copied-game.md), also for the cost.

**Tests.** The case, and `PrecedingNamesReplaceAMissingBasesRecord`.
