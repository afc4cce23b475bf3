# A last-minute fix made a new console preload the whole game again

An independent model tester (review of the fixes) found this regression of commit `6ee2d80`. The case is `fix_of_large_file_repeats_whole_preload`.

**Symptom.** Version 2.0 under embargo changed `version.txt`, and its fix one byte of a large file. A console without an installation preloaded 30.7 MB for the fix, instead of 52 kB.

**Cause.** The changed small file made both versions list none of their public base's data, so they shared nothing.

**Fix and cost.** We reverted that commit, so [replaced bytes](replaced-bytes-survive-unpublished-base.md) of small files can again survive their base.

**Test.** The case.
