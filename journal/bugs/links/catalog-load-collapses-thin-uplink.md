# A router's catalog collapsed a thin uplink

Found by an independent model tester.

**Symptom.** A router that started behind 10 Mbit/s made the origins send 25 to 60 times its catalog, and one of 11 MB did not load in a minute.

**Cause.** The message stream kept 192 KiB in flight on any link, and repeated each chunk after one round trip, so the repeats kept the queue full.

**Fix.** A [congestion window](../../message-congestion.md). On real processes, the origins now send 0.8 MB in 1.0 s for a catalog of 0.8 MB (one run).

**Tests.** `MessageCongestionTest`, of which four links failed before, and `catalog_load_collapses_thin_uplink`.
