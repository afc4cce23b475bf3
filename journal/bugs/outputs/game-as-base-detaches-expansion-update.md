# Game as base detaches expansion update

Case `game_as_base_detaches_expansion_update`, found by an independent model tester (a review of the product rules).

**Symptom.** An update of an expansion by name keeps its dropped archives, although it has `--base`.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
