# Channel versions go back after a snapshot and a retirement

Case `snapshot_beside_retired_origin_reuses_channel_version`, found by an independent model tester (a check of the fixes of origins).

**Symptom.** As in [snapshot-beside-lost-disk-reuses-channel-version.md](snapshot-beside-lost-disk-reuses-channel-version.md), but the origin with the lost disk was retired.

**Cause.** A retirement assumes no snapshots, so that the survivors can vote. The first fix used that count for the epoch too, on purpose, to keep versions consecutive.

**Fix.** The epoch deducts the possible snapshots of the larger set.

**Cost.** Sequence numbers skip ahead if a survivor of three origins reboots, or gets a new container, for the retirement.

**Tests.** The case.
