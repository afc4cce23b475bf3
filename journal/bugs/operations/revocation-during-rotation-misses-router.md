# A revocation during a rotation never reached some routers

Case `revocation_during_rotation_misses_router`, found by an independent model tester (operator's tools).

**Symptom.** A parent router had the new network key and the origins the old one. `revoke` exited 0, and the revoked router stayed the parent's
neighbor for good.

**Cause.** Nodes accepted and relayed only revocations of their current root, although sessions of the previous root stayed valid.

**Fix.** A node applies the revocations of every root that it has had since its start, by name, which is exactly as long as such sessions can exist.
It also relays up to 1,024 correctly signed revocations of other roots without applying them, because a node between two others need never have had
their key.

Rejected: applying stored revocations of earlier roots after a restart. Nodes that never had that root cannot verify them, so the network would
disagree for good, and a rotation could not undo a thief's revocations.

This was not enough: see [restart-after-rotation-undoes-revocation.md](restart-after-rotation-undoes-revocation.md), which reverses that choice.

**Cost.** A leaked old key can revoke names at a node until that restarts, which the manual already asks for after a leak.

**Tests.** The case, `NodeRevocationOrderTest` and `NodeRevocationTest.RevocationOfTheNextRootCrossesARouterThatLacksIt`.
