# An upgrade waits for content that nobody supplies

Case `upgrade_waits_for_content_of_removed_key`, found by an independent model tester (operator). A regression of [replacement-drops-untrusted-content.md](replacement-drops-untrusted-content.md).

**Symptom.** After a key rotation and a disk replacement under `968c958`, the first upgraded origin never became ready.

**Cause.** The backlog counted the old key's rollback deltas, which origins of that release do not serve, and which no origin may have any more.

**Fix.** If all origins are neighbors and each refuses such content, it leaves the backlog, because waiting cannot help. The origin keeps trying, and counts it again
whenever the set of origins changes. Exempting the records that were on disk at the start was rejected: a replacement that restarts would be ready too early.

**Cost.** Replacing the last holder loses such content if that holder runs `968c958`. An origin that is not a neighbor of all others still waits.

**Tests.** The case.
