# An outdated router's record erased the current preload

Case `stale_lookup_erases_current_preload`, found by an independent model tester (clients and libraries).

**Symptom.** A build was replaced under its name and preloaded. A routine fetch erased the preload, because a router without an uplink answered the lookup
first.

**Cause.** Any record of the name without the preloaded content counted as a later one.

**Fix.** The preload stores its sequence number, and only a record with at least that number replaces it. A preload that fails before it has passed its space
check restores the previous version, so an outdated router cannot rename it either.

**Cost.** One optional file. A preload of `968c958` has no number, and is treated as before.

**Tests.** The case.
