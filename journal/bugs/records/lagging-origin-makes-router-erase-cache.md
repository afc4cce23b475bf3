# A lagging origin made a router erase its cache

Case `lagging_origin_makes_router_erase_cache`, by a model developer, from a lead of an independent model tester (history).

**Symptom.** A restarted router reached only an origin that had been cut off during a publish. It erased that content from its disk cache and forgot the name, so it could not serve it in the outage that followed.

**Cause.** The log of any one origin that had caught up counted as the whole catalog. The router read its own stored records only if it reached no origin.

**Fix.** Without a read quorum 2 s after its start, the router adds its stored records to the catalog before it compares its cache or rewrites the file. A withdrawal that the origin knows still supersedes them. It forgets
names that no log has only with a read quorum.

**Rejected option.** Erasing only with a read quorum would keep content that the one origin shows as withdrawn.

**Cost.** Such a router erases withdrawn content up to 4 s later. It does not serve it meanwhile. If the origin has missed both the publish and the unpublish of a name, and the router
the unpublish, the router serves that name as last known until it reaches a read quorum, as it would without any origin.

**Tests.** The case.
