# Translation with base merges language packs

Case `translation_with_base_merges_language_packs`, found by an independent model tester (a review of the chain of bases).

**Symptom.** Two language packs delete each other for good, if the first German version had the
paths of the English one and that as `--base`.

**Cause.** Equal paths and a direct base pass on the channel.

**Fix.** Up to renaming, the first two fetches equal those of `beta_detaches_channel_of_data_product`, an ordinary update by channel, so they still merge the records.
The third fetch now splits them: if the names of a record suggest several products, a version that changes no program and lacks the paths of most installed bytes
inherits only the confirmations that are numbered like it. Those paths were the only evidence for the merge.

The first attempt kept old files where `live/1.2` had the installed `test/1.1` as its base, in a comparison of 1,080 sequences with the previous program. Such a base
connects the two series again, and prevents the split.

**Cost.** A split fetches the names of the bases. A product with two series of names, whose `live/1.2` has `live/1.0` as its base, renames most files and changes no program,
keeps those files at its next switch to a `test/` version with other paths. `en/2` still deletes the files of `de/1` once, as `live/1.2` deletes those of its beta.
A game with an unchanged program can lose its other channel; see [repacked-version-detaches-other-channel.md](repacked-version-detaches-other-channel.md).

**Tests.** The case, `PacksWithOnceEqualPathsSeparateInEitherOrder` and `PromotedBetaKeepsBothChannelsOfADataProduct`.
