# Packs with a common program deleted each other

Case `packs_with_common_program_delete_each_other`, found by an independent model tester (a review of the fixes to outputs).

**Symptom.** Two language packs with a common `uninstall.exe` deleted each other, if the first German version had the paths of the English one and that as `--base`. 968c958 does too.

**Cause.** Equal paths and a direct base merge the two. An attempt to fix [a repacked game](repacked-version-detaches-other-channel.md) let any common program prevent
[their split](translation-with-base-merges-language-packs.md).

**Fix.** That attempt is undone, so only a changed program prevents the split.

**Cost.** The case of the repacked game is open. Packs whose common program differs still equal two versions, and stay merged.

**Tests.** The case, and `PacksWithOnceEqualPathsSeparateInEitherOrder`.
