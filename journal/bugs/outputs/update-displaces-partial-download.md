# An update displaced the partial download of another product

Case `update_displaces_partial_download`, found by an independent model tester (review of the fixes). It was a regression of [keeping such downloads](current-expansion-erases-partial-update.md).

**Symptom.** An expansion was staged inside a directory that the game's update replaced with a file. The update displaced that directory as the player's, and `discard` never freed it.

**Cause.** The kept staged file made the directory non-empty.

**Fix.** A fetch does not keep the staged files of paths below a directory that it removes.

**Cost.** These files are downloaded again.

**Tests.** The case.
