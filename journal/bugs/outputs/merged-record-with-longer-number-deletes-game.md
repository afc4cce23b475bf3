# Merged channels with unequal numbers still delete the game

Case `merged_record_with_longer_number_deletes_game`, found by an independent model tester (a review of the product rules).

**Symptom.** If `968c958` has merged `440/stable` and `440-1/stable`, a fetch of the expansion deletes the game, as it does in that release.

**Cause.** `are_sibling_names()` requires equally many fields, to tell the channel `1.2/linux` from its version `1.2.0/linux`. A record does not say
which of its keys are channels.

**Fix.** The comparison of channels is gone. An unconfirmed channel is no evidence in a record with several series of names; see [product-identity.md](../../product-identity.md),
also for the cost.

**Tests.** The case, and `UnconfirmedRecordTest`.
