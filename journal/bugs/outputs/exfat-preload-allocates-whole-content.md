# A small preload needed the space of the whole game on exFAT

Case `exfat_preload_allocates_whole_content`, found by an independent model tester (clients and libraries).

**Symptom.** The preload of an update of 0.1 MB exited 6 with 42 MB free, although `--estimate` had shown 0.2 MB.

**Cause.** A preload stores each generation at its offset in the content, and exFAT allocates the holes.

**Fix.** On the formats of Windows, a new preload stores its generations in the order of arrival, and a table lists them. Each checksum covers the
generation's index, so a damaged or lost table only causes misses. Existing preloads have no table, and open as before.

The first attempt only counted the holes in `--estimate`. An independent model tester (review of the fixes) showed that this was wrong twice. FUSE
hides whether a volume is exFAT or NTFS, so `estimate_counts_holes_on_ntfs` got 60 MB for a preload of 0.1 MB. And the estimate of a public version
describes its installation, so `estimate_omits_holes_of_public_preload` still exited 6.

**Cost.** One write of 4 bytes per generation there. After a downgrade, such a preload is downloaded again.

**Tests.** The three cases, and `PreloadFileTest`.
