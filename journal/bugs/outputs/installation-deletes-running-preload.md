# An installation deleted a running preload

Case `installation_deletes_running_preload`, a lead of an independent model tester (clients and connectors).

**Symptom.** A preload downloaded everything and exited 6 with `cannot stat OUTPUT.rankcast/preload`, after a fetch or `--stage` of its version.

**Cause.** Only `discard` took the lock of the preload before it deleted the files.

**Fix.** Every removal takes a lock that a downloading preload holds, and reads the stored version again under it. If the lock is busy, the files stay.

**Cost.** Such a preload occupies its space until the next fetch of its version, the next preload or `discard`.

**Tests.** The case.
