# A kill during the cleanup hid a displaced file

Case `kill_during_cleanup_hides_displaced_file`, found by an independent model tester (clients and connectors).

**Symptom.** No command reported the player's displaced file, if the fetch was killed while it deleted its preload.

**Cause.** The log of unreported files was deleted before the cleanup, and the report came after it.

**Fix.** The log is deleted after the preload.

**Cost.** None. A kill in the short interval between that deletion and the report still hides the file, which stays in `displaced`.

**Tests.** The case.
