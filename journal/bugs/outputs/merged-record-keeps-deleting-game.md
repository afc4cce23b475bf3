# Products that release 968c958 had merged went on deleting each other

`merged_record_keeps_deleting_game`, found by an independent model tester (a review of the fixes). Their record had the channels of both.

**Cause.** A common key always counted as proof.

**Fix.** If a record also has a channel that differs from the requested one only in a number, the files must confirm the match. Otherwise the version
starts a new record.

**Cost.** Two such channels of one product need common paths at each update. Numbered expansions that were merged by their names look like versions, and stay
merged until `OUTPUT.rankcast` is removed.

**Test.** `tests/e2e/cases/outputs/merged_record_keeps_deleting_game.py`.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
