# A replacement is ready while its neighbor still copies a content

Case `replacement_is_ready_while_neighbor_copies_content`, found by an independent model tester (a check of the fixes of origins).

**Symptom.** In a chain of origins, a replacement was ready without the content of an untrusted key, and the next replacement lost it. A regression of
[upgrade-waits-for-content-of-removed-key.md](upgrade-waits-for-content-of-removed-key.md).

**Cause.** It took the refusals of its neighbors as final, but its only neighbor was still copying the content from a third origin.

**Fix.** Refusals are final only if they come from all other origins, by the stored count. A job that receives data counts again. A distinct Nack for "still copying" was rejected: origins that
all lack the content would wait for each other.

**Cost.** If no origin has such content, an origin that is not a neighbor of all others is not ready.

**Tests.** The case.
