# A source that changed during the delta step was published

An independent model tester (releases) found it. The case is `source_change_during_delta_is_published`.

The next build overwrote a file while `publish --base` read the base. The command exited 0, and its delta had the bytes of that unreleased build.
The packer compared chunk hashes when it compressed frames, but the delta writer read the files a third time without a check.

Both now read through `SourceTree::read_verified_stream()`, which hashes each chunk that a read overlaps. That covers rollback deltas and the deltas
of a repeated publish too, and the command exits 6. Comparing change times after the packing would be cheaper, but misses writes through a memory mapping.
The repair of reused data still reads unverified bytes, which origins check against the hash tree before they store them.

The cost is one more SHA-256 pass over the changed chunks for each read of the delta step, which compresses the same bytes at level 19.

Tests: the case, and `SourceChangeTest.DeltaReadsFailForAChangedChunk`.
