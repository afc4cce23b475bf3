# A waiting preload kept its space from a hotfix

Case `waiting_preload_blocks_hotfix_on_tight_disk`, found by an independent model tester (review of the fixes).

**Symptom.** A hotfix that fits only without the preload exited 6 while a finished `--preload --wait` waited for the release.

**Cause.** The waiting command kept its files open, so their removal freed nothing. It also held the lock that a removal needs.

**Fix.** It closes the files after their last sync. A second lock, `preload/lock`, covers only the download, and an installation takes that one. Releasing
the first lock was rejected, because `discard` and a second preload must still exit 6.

**Cost.** One more lock file during the download.

**Tests.** The case.
