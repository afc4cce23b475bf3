# Visit to beta detaches stable channel

Case `visit_to_beta_detaches_stable_channel`, found by an independent model tester (a review of the product rules).

**Symptom.** after a switch from stable to beta, the next large update by stable keeps its dropped files and displaces unmodified ones.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
