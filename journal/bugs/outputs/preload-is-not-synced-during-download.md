# A preload was not synced during its download

Case `preload_is_not_synced_during_download`, found by a model developer's audit of the fix of `packed_file_is_not_synced_during_download`.

**Symptom.** A power loss on Btrfs discarded all 8 MB that a preload had stored.

**Cause.** The preload only started the writeback, which makes neither the size nor the directory entry durable.

**Fix.** It syncs its files every second, as the other downloads do.

**Cost.** One sync per second and file, on one of the three queues that write.

**Tests.** The case.
