# A change of size discarded a partial download

Case `resized_archive_discards_partial_download`, found by an independent model tester (clients and libraries).

**Symptom.** A hotfix appended one byte to an archive during its download, which restarted from 0: 24.6 MB instead of 7.6 MB.

**Cause.** The name of a staged file hashes its size, so the fetch deleted the file before it had compared a piece.

**Fix.** The [record of the download](current-expansion-erases-partial-update.md) has the path of each staged name. The fetch truncates the file to the new size and renames it. The
naming scheme stays, because the staged versions of released programs depend on it.

**Cost.** None. The files of a version that `--stage` has completed are not renamed, because it must stay whole until its successor is.

**Tests.** The case, and `PartialDownloadsTest.ShorterFileKeepsItsStagedPieces`.
