# A revocation missed a node that had its name from a reload

Case `revocation_misses_reloaded_identity`, found by an independent model tester (operator's tools).

**Symptom.** A network moved from `--network-key` to identities by reloads. `revoke edge-17` then exited 0, but that router kept its neighbors and
served later publications.

**Cause.** Sessions outlive a reload, and knew only the certificate of their handshake. The origin registry kept an old certificate too, if the origin
had rotated before the router.

**Fix.** A node that reloads its identity sends the new certificate to its neighbors, with a signature over both node IDs. It repeats that after a
neighbor's root changes. A session ends if the name of its handshake or its latest name is revoked; keeping the first stops a replayed message from
hiding a stolen node.

Rejected: reconnecting at each reload. A handshake needs the same root on both sides, so a rotation would have cut every link until its other end had
reloaded. Also rejected: a node that disconnects when it sees its own name, which a thief would patch out.

**Cost.** One new routing message, which earlier releases count as invalid and ignore. They still miss such a revocation.

**Tests.** The case, and `NodeRevocationOrderTest`, which runs all 24 orders of three rotations and a revocation.
