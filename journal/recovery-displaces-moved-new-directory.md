# Open: a recovery displaces the link to a directory that its update has created

Case `recovery_displaces_moved_new_directory`, found by an independent model tester (review of the fixes).

**Symptom.** After a killed commit, the player adds a file to a directory that the update has created, and moves it behind a link. `recover` displaces the link
with a warning. The file stays in the link's target.

**Cause.** The [check for new links](recovery-displaces-moved-directory.md) covers only kept directories.

**Fix.** Open, and not attempted. Exit 7 would be worse: no record lists that directory yet, so the repairing fetch would refuse the link, and leave the output
mixed.

**Cost.** None.

**Tests.** The case, which is expected to fail.
