# A dangling output link stranded a preload, and was replaced by a single file

Case `dangling_output_link_strands_download`, found by a model developer's audit of the fix of `dangling_output_link_blocks_discard`.

**Symptom.** While the disk of the link's target was absent, a preload stored its download beside the link, where no command looks once the disk is back. The
fetch of a single file replaced the link.

**Cause.** Only the installation of a directory checked the link.

**Fix.** Every fetch and preload refuses it with exit 6.

**Cost.** A single file no longer replaces a dangling link.

**Tests.** The case. It also covers `preload_beside_dangling_link_is_never_deleted` and `dangling_link_is_replaced_by_file`, which an independent model tester
(clients and libraries) found at the same time.
