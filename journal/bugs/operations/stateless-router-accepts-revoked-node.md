# By default, a router forgot revocations

Case `stateless_router_accepts_revoked_node`, found by an independent model tester (operator's tools).

**Symptom.** A router with neither `--state-directory` nor `--disk-cache` accepted a revoked router and a revoked publisher after its restart, while
the origins were down.

**Cause.** Nothing was stored by default. The manual listed it as a limit.

**Fix.** The directory has a default: systemd's state directory, or the user's. Its files are named by root, so routers can share it. A router with an
enrolled identity does not start if no default is writable.

Rejected: refusing all neighbors until an origin has been heard. Routers must keep working together while the origins are down.

**Cost.** Such a router needs the setting after the upgrade. A self-enrolled one still starts, because it has the network key, against which no
revocation protects.

**Tests.** The case.
