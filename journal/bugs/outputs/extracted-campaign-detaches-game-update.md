# Extracted campaign detaches game update

Case `extracted_campaign_detaches_game_update`, found by an independent model tester (a review of the product rules).

**Symptom.** A game's update by name keeps its dropped archives, although it has `--base`, if an earlier version has moved files to a separate product
that is installed.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
