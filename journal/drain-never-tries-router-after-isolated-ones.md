# A drain does not get past several isolated routers

Case `drain_never_tries_router_after_isolated_ones`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** Behind five routers that reach no origin, a waiting console never tries the healthy one, and `drain` exits 3. With four, one of three
consoles stayed. The console is still served.

**Cause.** `EndpointSelector` orders its candidates without the time of their last attempt. Each takes 3 s, and is eligible again after about 8 s.

**Fix.** Open.

**Cost.** None.

**Tests.** The case, which is expected to fail.
