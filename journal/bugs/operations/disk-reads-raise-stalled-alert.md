# Reads of the disk tier raise a critical alert

Found by an independent model tester, on real processes. It is open.

**Symptom.** A router serves a prefetched content from a disk whose reads take 50 ms, and the fetch succeeds. On its scrapes, spaced 15 s apart for promtool,
`RankcastPitStalled` fires with "no upstream delivers".

**Cause.** `rankcast_pit_entries` includes the entries that read the disk, and the rule takes only slices from upstream for progress.

**Test.** The case `disk_reads_raise_stalled_alert`, which is expected to fail, and passes with `CONTROL=1`.
