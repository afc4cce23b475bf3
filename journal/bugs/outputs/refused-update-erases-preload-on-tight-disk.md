# A refused update erased a preload that was not its obstacle

Case `refused_update_erases_preload_on_tight_disk`, found by a model developer, from two leads of an independent model tester (clients and connectors).

**Symptom.** An update that was refused for a player's file erased the preload of another version. `--estimate` and `--preload` said nothing about that file.

**Cause.** Any failure of the scan counted as a lack of space if the sum over all volumes did not fit beside the preload.

**Fix.** Only an error of space erases the preload, and a directory's check reports that cause only if each volume fits without the preload. `--estimate` and
`--preload` warn of a refusal of the plan. They still exit 0: their result stays valid, and the player can remove the cause before the release.

**Cost.** None. An update on two volumes whose sum exceeds the first one still keeps the preload and exits 6, even if the erasure would help.

**Tests.** The case.
