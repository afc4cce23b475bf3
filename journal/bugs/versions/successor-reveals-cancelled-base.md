# The release of a fix revealed the cancelled build

The manual listed it as a limit, and an independent model tester (releases) showed it on real processes. The case is `successor_reveals_cancelled_base`.

Version 2.0 was preloaded under embargo and cancelled. Version 2.0.1 replaced one file and had 2.0 as its base. It referenced the frames of 2.0 and so had its key,
with which a console decrypted the replaced file. The packer protected a base only if the version dropped one of its paths.

There was a second leak. A delta stores the differences of an approximate copy, so whoever has the new bytes can compute the old ones, without any preload.

- A base under embargo is now confidential unless the version has each of its entries unchanged. Then the key reveals nothing that the version does not.
- A delta from a confidential base has only exact copies and literals. It stays, because the base can also be released first.
- The version references the frames of the next base that is not confidential, which is normally the inherited public one. Without that, a fix of one byte would upload the whole game.

The unchanged files cannot be reused in this format. One key encrypts every frame of a content, a console has preloaded the replaced file too, and nothing short of the key decrypts a frame. A key for each file
would need a new format, which released consoles could not read, in the base: it is published before anyone knows of the fix. Its frames and delta segments could then no longer span files, and their boundaries
would show which files the fix replaces. A fix still reuses the preload of a base that is released before the fix is published.

| Cost | Before | After |
|---|---|---|
| Upload of a fix that changes a file of a base under embargo | Its own changes | Its changes since the public base, or all files without one |
| Preload of a console that has preloaded the base | The delta from the base | The delta from its installed version |
| Update across several versions that were under embargo together | A chain of deltas | The delta from an inherited base, or frames |
| Delta of a program from such a base | Differences of moved addresses compress well | They are literals |

The index still has a hash of the source pieces of each segment, which confirms a correct guess of a whole piece of the base. Released consoles need it to select segments.

Tests: the case, `DisclosureTest.VersionHasNoKeyOfAnUnreleasedBaseWhoseFileItChanges` and `DisclosureTest.DeltaFromAnUnreleasedBaseIsIndependentOfTheBytesThatItReplaces`.
