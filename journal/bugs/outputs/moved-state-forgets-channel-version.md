# A console went back a version after its output became a mount point

`moved_state_forgets_channel_version`, found by an independent model tester (updates). An outdated router served version 1 to a console that had
version 2.

**Cause.** The directory of the channel records moved into the output with the state directory, and only the new one was read.

**Fix.** A fetch and `commit` read every default directory. `discard` also clears the former state directory.

**Cost.** Two more directory listings for each read of the records.

**Test.** `tests/e2e/cases/outputs/moved_state_forgets_channel_version.py`.
