# A repacked version detached the other channel (open)

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `repacked_version_detaches_other_channel`, found by an independent model tester (a third review of the chain of bases).

**Symptom.** After a version that renamed its archives and kept its program, a switch between the stable and the beta channel kept both sets of archives.

**Cause.** A regression of [the split of language packs](translation-with-base-merges-language-packs.md), which only a changed program prevented, so that it also covered packs with a common uninstaller.

**Not fixed.** Letting any common program prevent the split was built, and passed this case. [Packs with a common uninstaller](packs-with-common-program-delete-each-other.md) then deleted
each other, which is the greater harm, so it was undone. The size of the program cannot decide, because the stock executable of an engine is small too. 968c958 passes the case.

**Tests.** The case, which is expected to fail.
