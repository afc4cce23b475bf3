# A recovery displaced the link to a directory that its update had created

Case `recovery_displaces_moved_new_directory`, found by an independent model tester (review of the fixes).

**Symptom.** After a killed commit, the player added a file to a directory that the update had created, and moved it behind a link. `recover` displaced the link
with a warning. The file stayed in the link's target.

**Cause.** The [check for new links](recovery-displaces-moved-directory.md) covered only kept directories. Extending it alone would have been worse: no record lists the new directory,
so the repairing fetch would have refused the link, and left the output mixed.

**Fix.** In the phase that creates directories, the check also covers the new ones, unless the link leads to a file. Before the repairing fetch deletes the log, it appends the
interrupted version's file table to `mixed-product`. Its directories then count as installed, and the next record keeps them as former directories.

**Cost.** `mixed-product` grows by one file table. `968c958` does not read that file. Such a recovery exits 7, and so needs the network.

**Tests.** The case, and `repair_keeps_files_of_interrupted_version`.
