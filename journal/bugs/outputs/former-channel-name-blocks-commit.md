# The former name of a channel blocked `commit`

Case `former_channel_name_blocks_commit`, found by an independent model tester (clients and libraries). It was a regression.

**Symptom.** A studio replaced a channel with a published name. `fetch --stage` of that name exited 0, and `commit` then exited 4.

**Cause.** A fetch saves every later record of a name that has been a channel. `commit` read a manifest as a channel without a target, and so took the staged version's own record for a move.

**Fix.** The target of a manifest is its own version.

**Cost.** None.

**Tests.** The case.
