# A leftover spool blocked the fetch of a plain file

Case `leftover_spool_blocks_plain_file`, found by an independent model tester (review of the fixes). It was a regression of the [persistent spool](interrupted-chain-update-restarts-download.md).

**Symptom.** After an interrupted update through a skipped version, each fetch of a plain file exited 6 for the space that the spool held.

**Cause.** Only the installation of a packed file erased the spool for a lack of space.

**Fix.** A fetch removes the spool before it stages a plain file, and if the output already is the requested packed file.

**Cost.** A few status calls. As the staged file does, the spool stays if the fetch exits 4 before it has a version.

**Tests.** The case.
