# A repacked version detached the other channel

Case `repacked_version_detaches_other_channel`, found by an independent model tester (a third review of the chain of bases).

**Symptom.** After a version that renamed its archives and kept its program, a switch between the stable and the beta channel kept both sets of archives.

**Cause.** A regression of [the split of language packs](translation-with-base-merges-language-packs.md), which only a changed program prevented, so that it also covered packs with a common uninstaller.

**Fix.** Any common program prevents the split.

**Cost.** Two packs with a common program and once equal paths [stay one product](packs-with-common-program-delete-each-other.md). They equal a game with an unchanged engine, whose updates by channel must replace it.

**Tests.** The case.
