# Translation with base merges language packs (open)

Case `translation_with_base_merges_language_packs`, found by an independent model tester (a review of the chain of bases).

**Symptom.** Two language packs delete each other for good, if the first German version had the
paths of the English one and that as `--base`.

**Cause.** Equal paths and a direct base pass on the channel.

**Not fixed.** Up to renaming, the first two fetches equal those of `beta_detaches_channel_of_data_product`, an ordinary update by channel. No attempt was made.
See [product-identity.md](product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
