# The spool of a delta chain filled the disk

Case `delta_spool_fills_disk`, found by an independent model tester (clients and libraries).

**Symptom.** An update that skipped a version exited 6, often repeatedly, with 10% more free space than `--estimate` had shown.

**Cause.** The deltas of the skipped version wait in a temporary file, which no check counted.

**Fix.** If a piece does not fit, the spool gives up its space, and the packs supply the missing pieces. Counting the spool instead would have refused
updates that fit, and its size is not known before the download.

**Cost.** On such a disk, the update downloads the deltas and whole frames.

**Tests.** The case.
