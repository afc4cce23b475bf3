# A refused preload erased the previous one

Case `refused_preload_erases_previous_preload`, a lead of an independent model tester (clients and connectors).

**Symptom.** A preload exited 6 for lack of space, and the installation of the version that was preloaded before downloaded everything again.

**Cause.** The unused contents were removed before the space check, so that their space would count.

**Fix.** The check counts them as free. If it fails, the store drops the new tables and names the previous version again.

**Cost.** None.

**Tests.** The case.
