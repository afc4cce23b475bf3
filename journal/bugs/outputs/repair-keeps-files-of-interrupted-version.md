# A repair kept the files of the interrupted version

Case `repair_keeps_files_of_interrupted_version`, found by a model developer while fixing [a related bug](recovery-displaces-moved-new-directory.md).

**Symptom.** After `recover` had exited 7, a fetch of the old version exited 0, and left every file that the interrupted update had added.

**Cause.** Only the log listed these files, and the repairing fetch deletes it.

**Fix.** The file table in `mixed-product` counts as a further record of the product that the update would have replaced. A file is deleted only if it has the published bytes.

**Cost.** None beyond that of the related fix.

**Tests.** The case.
