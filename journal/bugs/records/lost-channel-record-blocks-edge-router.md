# A lost channel record blocked an edge router

Case `lost_channel_record_blocks_edge_router`, found by an independent model tester (operator).

**Symptom.** All origins were restored, and their neighboring routers restarted. Consoles behind the edge routers exited 3 for the live channel, although the origins listed it with all holders.

**Cause.** An edge router forgot the lost target, but kept the lost channel record, which outnumbered the restored one. Only a neighbor of an origin returns records, so the two never agreed.

**Fix.** A router without such a neighbor reads the logs of all origins. It then replaces each record from before the restore that they lack by theirs. It keeps a release, which cannot be undone.
If another router returns the record, it comes back through the logs.

Rejected: to pass the record on to the origins. The channel would point to a lost target everywhere, and routers of `968c958` do not forward it.

**Cost.** A lost `unpublish` that only edge routers have is gone there too, as the manual says of lost changes. While an origin is down, they keep the lost record.

**Tests.** The case.
