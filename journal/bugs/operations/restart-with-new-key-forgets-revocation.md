# A restart with a new key ignored the stored revocations

Case `restart_with_new_key_forgets_revocation`, found by an independent model tester (review of the fixes).

**Symptom.** A parent that got the new network key by a restart, not by a reload, admitted a revoked router again.

**Cause.** The [second fix](restart-after-rotation-undoes-revocation.md) copied the files to the new root at a reload, which a restart never is.

**Fix.** A router reads every file of a directory that is its own. In the shared default directory it keeps a copy under a label of its own, which no
rotation changes. The copying at a reload is gone.

**Cost.** Two files per revocation in the default directory. Empty a state directory before using it in another network.

**Tests.** The case.
