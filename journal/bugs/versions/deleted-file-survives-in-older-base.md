# A deleted file survived in the frames of an older base

An independent model tester (releases) found it. The case is `deleted_file_survives_in_older_base`.

Version 1.0 had a credential, 1.1 changed one byte of its file, and 1.2 deleted the file. After the unpublish of 1.0 and 1.1, each download of 1.2 still had the credential.
The packer avoided only the generations from which the first base reads the file. The earlier revision was a dead chunk in a frame of 1.0 that both successors kept.

| Option | Result |
|---|---|
| Read the indexes of the earlier contents, to learn which file a dead chunk belonged to | They are erased with their names. Rejected |
| Record the owners of dead chunks in the layout | A new format, and no help for published versions. Rejected |
| **Treat each byte that the base does not read as part of the deleted file** | Chosen |

If a version deletes a file, it reuses only generations that consist of frames which the base reads entirely and which have no chunk of that file. The rule also applies
if the file is empty in the base, or if a directory or link replaces it; under embargo, such a replacement used to list the whole base.

The cost is upload, not updates: a version that deletes or renames any file packs the frames with dead chunks again, their neighbors, and the last frame of each earlier content.

Tests: the case, and `DisclosureTest.VersionReusesNoGenerationWithAnEarlierRevisionOfADeletedFile`.
