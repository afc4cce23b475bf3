# A restart forgot a revocation of the previous key

Case `restart_after_rotation_undoes_revocation`, found by an independent model tester (review of the fixes).

**Symptom.** A router with a new identity was revoked with the old key during a rotation. Its parent cut it off, and admitted it again after a
restart.

**Cause.** The [first fix](revocation-during-rotation-misses-router.md) applied revocations of earlier roots only until the restart, and the manual
said to revoke again. That narrowed the promise that a revocation is permanent.

**Fix.** A node applies every revocation that it has stored. Routers of several networks can share a directory, so a router files them under its own
root, and again after each rotation.

**Cost.** A rotation no longer frees a name, also one that a thief of the old key has revoked. A node that has never had the old key and an empty
directory cannot verify the revocation, and accepts the name under the new key.

**Tests.** The case.
