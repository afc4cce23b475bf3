# An interrupted commit of an earlier release left its files

Case `interrupted_earlier_commit_keeps_files`, a lead of an independent model tester (updates).

**Symptom.** `3e2d03f` was killed in its commit of version 2. A fetch of version 1 or 3 by this release exited 0, and left the files of version 2 for good.

**Cause.** The cached index, which serves as the record, was still that of version 1. Only `installed` had the paths of version 2, without hashes, and nothing
read it.

**Fix.** While the marker exists, the plan also removes the paths that only `installed` lists. Without a hash, a file can be the player's, so it is displaced
unless the new version has retired its bytes.

**Cost.** Links that lead to no file and paths outside ASCII stay, because they can be a moved directory or another spelling of a kept file.

**Tests.** The case.
