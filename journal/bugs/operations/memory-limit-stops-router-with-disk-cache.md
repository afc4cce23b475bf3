# A memory limit made a valid disk cache invalid

Case `memory_limit_stops_router_with_disk_cache`, found by an independent model tester (field use).

**Symptom.** Under `ulimit -v` of 2 GiB, a router with a disk cache of 500 GB exited 2, although it kept running if the limit came later.

**Cause.** The start applied the rule for the index to the reduced cache size.

**Fix.** The reduction stops at four times the index, as it does in a running router.

**Cost.** A limit below that size is exceeded once the cache fills.

**Tests.** The case.
