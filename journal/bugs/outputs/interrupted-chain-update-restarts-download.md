# An interrupted update through skipped versions restarted its download

Case `interrupted_chain_update_restarts_download`, found by an independent model tester (clients and libraries).

**Symptom.** If consecutive versions changed the same pieces, each interruption lost all deltas. With a budget of 80% of the download per run, the update never finished.

**Cause.** Nothing is staged before the last delta of such a piece. The earlier ones were in a file without a name, whose table was only in memory.

**Fix.** The spool keeps its name, and each record has a checksum and the hashes of its piece and sources. The next fetch adopts the records that its schedule needs, up to the first
damaged one, and skips their segments. The spool is synced with the staged files, and deleted after the last delta, by the next commit, by `discard`, and for a lack of space.

**Rejected.** Ordering the segments so that final pieces are staged early puts a round trip between the batches, and fails if an edit moves data far. Saving the received
generations as a preload does would store each delta twice.

**Cost.** The spool now reaches the disk, and a resumed fetch reads it once. Neither was timed. `--estimate` does not subtract it.

**Tests.** The case, and four of `DeltaChainTest`, for a directory and a single file.
