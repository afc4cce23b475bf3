# Two packs with once equal paths deleted each other

Case `base_merges_language_packs_for_good`, found by an independent model tester (review of the fixes).

**Symptom.** Two language packs with their own channels, whose versions once had the same paths, delete each other if one has a `--base`. 968c958 does
so too.

**Cause.** The fix for `beta_detaches_channel_of_data_product` passes on the channel of a replaced product if the version has a base.

**Fix.** The channel is passed on only if the chain of bases connects the two versions. That the version has some base no longer counts.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** See there.

**Tests.** The case.
