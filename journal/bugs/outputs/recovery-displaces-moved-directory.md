# A recovery displaced a newly moved directory

Case `recovery_displaces_moved_directory`, found by an independent model tester (clients and libraries).

**Symptom.** The player moved a directory behind a link after a killed commit. `recover` displaced the link and reported `completed`, and the game lacked the
unchanged files of that directory.

**Cause.** The log has only the links of the time of its plan, and a recovery does not check the kept entries.

**Fix.** The recovery changes nothing and exits 7 if a kept directory has become a link, or if all kept files are gone. The next fetch updates the
directory through the link, and deletes the backups that have published bytes. Following the link in the recovery was rejected: its target is usually on another
volume, which neither the staged files nor the backups can reach by a rename.

**Cost.** A recovery reads the status of every kept entry. That state needs the network.

**A first fix** refused only a link with kept files behind it, and so still cut off a directory with saves and changed files. An independent model tester (review of the fixes)
found that as `recovery_displaces_moved_directory_with_saves`.

It also required that the marker was gone, which `rm -r starfall/*` keeps.

**Tests.** Both cases, and `RecoveryTest.EmptiedOutputWithItsMarkerNeedsAFetch`.
