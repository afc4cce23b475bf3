# Merged record with flat names keeps deleting game

Case `merged_record_with_flat_names_keeps_deleting_game`, found by an independent model tester (a review of the product rules).

**Symptom.** If 968c958 has merged game-7 and moon-3, fetches by the channels game-stable and moon-stable keep deleting each other, and never
separate.

**Cause, fix and cost.** See [product-identity.md](../../product-identity.md#what-a-review-of-the-first-version-found).

**Tests.** The case.
