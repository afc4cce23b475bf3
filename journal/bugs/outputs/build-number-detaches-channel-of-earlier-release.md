# Build number detaches channel of earlier release

Case `build_number_detaches_channel_of_earlier_release`, found by an independent model tester (a review of the product rules).

**Symptom.** After 968c958 installed one product as 1.0/100 and 1.1/120, an update by the same channel with --base keeps dropped files for good, and a
later update always exits 6.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
