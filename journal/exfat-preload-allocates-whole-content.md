# `--estimate` omitted the holes of a preload on exFAT

Case `exfat_preload_allocates_whole_content`, found by an independent model tester (clients and libraries).

**Symptom.** The preload of an update of 0.1 MB exited 6 with 42 MB free, although `--estimate` had shown 0.2 MB.

**Cause.** A preload stores each generation at its offset in the content, and exFAT allocates the holes.

**Fix.** `--estimate` counts the holes on the formats of Windows. The check of the preload does not, because FUSE hides whether the volume is exFAT or
NTFS, which has holes.

**Cost.** The preload still needs that space. Avoiding it needs another format of preloads; the installation itself needs none of it.

**Tests.** The case.
