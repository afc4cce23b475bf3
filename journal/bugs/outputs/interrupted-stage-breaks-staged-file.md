# `commit` truncated the download of a newer file

Case `interrupted_stage_breaks_staged_file`, found by an independent model tester (clients and libraries).

**Symptom.** After a cancelled `--stage` had overwritten a staged single file, `commit` exited 6, and cut the partial download to the size of the
earlier version.

**Cause.** The commit set the size before it compared the hash.

**Fix.** For a larger file, it first compares the hash, and exits 4 on a difference. A download that is not larger cannot be told from damage: it
still gives exit 6, and loses nothing.

**Cost.** A larger staged file is hashed twice.

**Tests.** The case.
