# One revoked origin could prove a denial

Case `revoked_origin_proves_denial`, found by an independent model tester (operator's tools).

**Symptom.** A revoked origin restarted with an empty store and `origin-count = 1`. A console that had the network's key accepted its "not found".

**Cause.** Clients learn no revocations, and took the size of the quorum from the answers.

**Fix.** In a proof, each enrolled name counts once, and a network has at least two origins, because no publish succeeds with fewer. Denying that a
name exists therefore takes two identities.

What remains: one stolen origin can claim to be one of two, which is a read quorum. It can then omit names from `list`, or replay a signed withdrawal,
to a client that reaches nobody else. A client that has never reached an honest node cannot know of a revocation, so only a rotation of the network
key ends that.

**Cost.** A network with one enrolled origin gives exit 3 for an unknown name. Origins must not share an identity file.

**Tests.** The case.
