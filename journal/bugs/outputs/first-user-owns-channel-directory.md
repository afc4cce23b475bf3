# One user's channel records failed the fetches of all others

`first_user_owns_channel_directory`, found by an independent model tester (updates). In a directory such as /tmp, the second user exited 6.

**Cause.** `.rankcast-channels` serves all outputs of a directory, and has the umask of its first user.

**Fix.** If it is not writable, the records go to `OUTPUT.rankcast-channels`. Both are read. A world-writable directory was rejected, because any user
could then delete the records of the others.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/first_user_owns_channel_directory.py`.
