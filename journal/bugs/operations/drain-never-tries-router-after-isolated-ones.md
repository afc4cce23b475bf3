# A drain did not get past several isolated routers

Case `drain_never_tries_router_after_isolated_ones`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** Behind five routers that reach no origin, a waiting console never tries the healthy one, and `drain` exits 3. With four, one of three
consoles stayed. The console is still served.

**Cause.** `EndpointSelector` orders its candidates without the time of their last attempt. Each takes 3 s, and is eligible again after about 8 s.

**Fix.** Each endpoint gets one attempt before any gets another: those that were not opened since the current one come first, in the previous order,
and then the one whose attempt is oldest. Ordering by the time alone would have preferred an untried TCP endpoint to UDP at a router that the console
had used earlier.

An independent model tester (review of the fixes) then found `drain_tries_tcp_before_probed_routers`: the probes of a preload counted as attempts, so
a console without TCP needed 11 s instead of 1.4 s. Only attempts since the start of the drain count now.

**Cost.** None. Each isolated router still takes 3 s.

**Tests.** Both cases.
