# Packs with a common program delete each other (open)

Case `packs_with_common_program_delete_each_other`, found by an independent model tester (a review of the fixes to outputs).

**Symptom.** Two language packs with a common `uninstall.exe` delete each other, if the first German version had the paths of the English one and that as `--base`. 968c958 does too.

**Cause.** Equal paths and a direct base merge the two, and a common program prevents [their split](translation-with-base-merges-language-packs.md).

**Not fixed.** A split despite an unchanged program was built. It passed this case, and [detached the beta channel of an ordinary game](repacked-version-detaches-other-channel.md). The size of
the program cannot decide, because the stock executable of an engine is small too.

**Tests.** The case, which is expected to fail.
