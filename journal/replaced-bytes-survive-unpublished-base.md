# Replaced bytes of a small file survived the unpublish of their base

A model reviewer listed this documented limit as a bug. The case is `replaced_bytes_survive_unpublished_base`.

**Symptom.** Version 1.1 replaced the 2 kB of a configuration file, and 1.0 was unpublished. Both origins kept the old bytes, and each new installation of 1.1 downloaded them.

**Cause.** They shared a generation with data that 1.1 reused. Only a deleted file got its neighbors packed anew. A delta also stores the differences of an approximate copy, from which whoever has the new file can compute the old one.

**Fix.** A changed file of at most 64 KiB counts as deleted when the packer chooses the generations to reuse, and every delta has only exact copies of such files. Keys, passwords and settings are in files of that size.
Treating [every changed file](replaced-bytes-of-large-file-survive.md) that way had failed. Hashes of the old file remain, and confirm a correct guess of a short password.

We also built a rule by content: a file counts as deleted if the version keeps none of its chunks. It misses a password that is changed in a file of two chunks, and it failed two tests in which a version under embargo replaces a file of 1 MiB.

**Cost.** We chose secrecy over the size of an upload. All figures are from real processes, in one run each, because the packer is deterministic. The first table has the uploads of 100 files of 1 MB, with a file of 2 kB beside each:

| Replaced small files | Before | Now | Now, under embargo |
|---|---|---|---|
| 1 | 0.12 MB | 3.4 MB | 100 MB |
| 10 | 0.12 MB | 70.8 MB | 100 MB |
| 40 | 0.12 MB | 100 MB | 100 MB |

A version under embargo lists all of its base's data or none, so one such file makes it upload everything. The origins store that data again, and routers that warm both versions cache it twice.
A version with many changes was mostly packed anew before. These are the changes of this project since `968c958`:

| Version | Upload before | Now | Console's update before | Now |
|---|---|---|---|---|
| The sources, 13.7 MB | 2.51 MB | 4.34 MB | 670 kB | 669 kB |
| The object files, 43.9 MB | 14.54 MB | 14.63 MB | 3.79 MB | 3.88 MB |
| Only those of at most 64 KiB, 7.4 MB | 2.67 MB | 2.74 MB | 576 kB | 646 kB |

The update sizes in docs/performance.md were not measured again. A layout with the small files in generations of their own would cost less, but only for bases that have it, and was not built.

**Tests.** The case, `DisclosureTest.VersionReusesNoGenerationWithTheOldBytesOfASmallFile` and `DisclosureTest.DeltaIsIndependentOfTheBytesThatItReplacesInASmallFile`.
