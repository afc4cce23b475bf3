# The largest timeout overflowed

Case `maximum_wait_timeout_returns_immediately`, found by an independent model tester (clients and libraries).

**Symptom.** `wait_for_outcome(milliseconds::max())` returned at once.

**Cause.** The sum with the clock overflowed.

**Fix.** The timeout is limited to 100 years.

**Cost.** None.

**Tests.** The case.
