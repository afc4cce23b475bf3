# Consoles were referred to a revoked router

Case `revoked_router_keeps_referrals`, found by an independent model tester (field use).

**Symptom.** After the revocation of a gateway and then of the edge behind it, the bootstrap router still sent new consoles to that edge.

**Cause.** Only the validator of an announcement withdrew it, and the log of announcements never looked at revocations.

**Fix.** After each change of the revocations or roots, a node withdraws every announcement with a revoked signer or validator, and it drops later
ones. An honest router whose validator is revoked announces itself through another neighbor.

**Cost.** Once a network has a revocation, announcements are verified on arrival instead of on first use.

**Tests.** The case.
