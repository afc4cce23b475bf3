# A lack of descriptors displaced unmodified files

Case `few_descriptors_displace_unmodified_files`, found by an independent model tester (a review of the fixes).

**Symptom.** With about 20 descriptors, an update of a moved directory exited 0 and left old files as `NAME.rankcast-displaced-1`.

**Cause.** Since [the fix for swapped directories](swapped-directory-redirects-commit.md), each of 8 removal threads opens parent directories. A
backup whose removal fails is displaced.

**Fix.** A removal that has lacked descriptors is repeated after the threads have ended.

**Cost.** None.

**Tests.** The case.
