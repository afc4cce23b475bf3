# A partial download made a fetch copy a correct file

Case `partial_download_blocks_current_file`, found by an independent model tester (clients and libraries).

**Symptom.** After a rollback of its channel, a console had the right plain file and a part of the other version. Each fetch copied the file, or exited 6 for lack of space, although
`--estimate` showed 0 bytes.

**Cause.** Staged bytes counted as proof that an earlier run had found a difference, but they can belong to another content.

**Fix.** An output of the right size is always compared.

**Cost.** A resumed fetch over a file of the same size reads that file once more.

**Tests.** The case.
