# Packs whose common program differs delete each other

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `packs_with_changed_program_delete_each_other`, found in a review of [the fix for packs with an equal program](packs-with-common-program-delete-each-other.md).

**Symptom.** Two language packs, each with its own channel and its own build of `uninstall.exe`, delete each other if the first German version had the paths of the English one and
that as `--base`. They still do after both have moved to separate directories. 968c958 does too.

**Cause.** Equal paths and a direct base merge the two records. [Their split](translation-with-base-merges-language-packs.md) needs a version that changes no program
(`abandons_product_paths`), and each pack changes the other's uninstaller.

**Not fixed.** No fix was attempted. Such packs equal two channels of one game whose update changes the program and renames its archives.

**Tests.** The case, which is expected to fail.
