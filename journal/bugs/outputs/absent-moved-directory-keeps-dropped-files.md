# A dropped directory on an absent disk kept its files

Case `absent_moved_directory_keeps_dropped_files`, found by an independent model tester (clients and connectors).

**Symptom.** The update exited 0, and its record forgot the files.

**Cause.** Only the directories of the new version were checked for a missing target.

**Fix.** A moved directory of the installed version is checked too, and the fetch exits 6.

**Cost.** The player must attach the disk or remove the link.

**Tests.** The case.
