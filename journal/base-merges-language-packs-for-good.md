# Open: two packs with once equal paths delete each other

Case `base_merges_language_packs_for_good`, found by an independent model tester (review of the fixes).

**Symptom.** Two language packs with their own channels, whose versions once had the same paths, delete each other if one has a `--base`. 968c958 does
so too.

**Cause.** The fix for `beta_detaches_channel_of_data_product` passes on the channel of a replaced product if the version has a base.

**Fix.** Open. Undoing that fix makes updates by channel keep old files. Untried: check that the base is the replaced version. See
[product-identity.md](product-identity.md).

**Cost.** None.

**Tests.** The case, which is expected to fail.
