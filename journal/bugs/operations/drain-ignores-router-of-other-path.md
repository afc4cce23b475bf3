# A console with one router per path never left

Case `drain_ignores_router_of_other_path`, found by an independent model tester (operator's tools).

**Symptom.** With the recommended topology, `drain` exited 3 and said that the console had no other router.

**Cause.** Each path looked only at its own routers.

**Fix.** A path whose routers all drain is a backup path while another path has one that does not. It tries again after 60 s, or when the other path
stalls.

**Cost.** The console does without that link for up to 60 s after the router's restart. A shorter interval would keep some consoles of a large router
connected at every moment, so the drain would never end.

**Tests.** The case.
