# A waiting fetch ignored the preload of a disk that was mounted later

Case `waiting_fetch_ignores_preload_on_late_mount`, found by an independent model tester (clients and libraries).

**Symptom.** The installation downloaded the whole update at the release, and kept the preload.

**Cause.** The directory of the preload was fixed at the start, before the state had moved into the mount point.

**Fix.** The fetch finds the directory again whenever it opens the preload.

**Cost.** None.

**Tests.** The case.
