# An announcement was dropped during a rotation

Case `edge_outage_during_rotation_stops_referrals`, found by an independent model tester (review of the fixes).

**Symptom.** After an edge had been silent for a second during a rotation, a bootstrap router that reloaded later referred no console to it.

**Cause.** A replacement announcement is verified on arrival, which failed under the old root, and nobody repeated it.

**Fix.** A node sends its announcements again to a neighbor that has a new certificate.

**Cost.** One flood of the log per reload and link.

**Tests.** The case.
