# `commit` failed after the rollback of a staged single file

`staged_rollback_of_file_cannot_commit`, found by an independent model tester (updates). Every `--stage` exited 0, and every `commit` 6.

**Cause.** The staging file kept the bytes of the other version, and `commit` accepted the output only beside an empty one.

**Fix.** `--stage` empties the file, and `commit` keeps any output that has the staged hash.

**Cost.** `commit` also hashes the output if it has the size of the new version.

**Test.** `tests/e2e/cases/outputs/staged_rollback_of_file_cannot_commit.py`.
