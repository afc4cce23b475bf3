# A second restore of the same snapshots passes the witnesses

Case `second_snapshot_restore_reuses_channel_version`, found by an independent model tester (a check of the fixes of origins).

**Symptom.** The same unmarked snapshots of all origins were restored twice, without a reboot. The second time, channel versions fell by an epoch.

**Cause.** The first restore gave each store a new fingerprint, and a witness counted only against its own fingerprint.

**Fix.** A store also counts as restored if links of its directory exist, and none has its fingerprint. The directory keeps two copies of a store on one host from marking each other.

**Cost.** None.

**Tests.** The case, and `WitnessTest`.
