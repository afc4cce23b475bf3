# A recovered port stays idle

An independent model tester found it in release 0.5.0.

**Symptom.** After a slowdown, 100 consoles received 76 of 200 Mbit/s.

**Cause.** They overstated their links, so the admitted load never exceeded the old capacity.

**Fix.** A probe every 8 s. Real processes then received 154 and 187 Mbit/s, on a busy machine. See [idle-ports.md](../../idle-ports.md).

**Test.** `recovered_port_stays_idle`, `UsesARecoveredPortAlthoughAllLinkRatesAreOverstated`.
