# A console of 0.4.0 gets the share of a link that it does not cross

An independent model tester found it in release 0.5.0.

**Symptom.** It took 50 s instead of 11 s.

**Cause.** A face without a declaration was always limited to the fair rate.

**Fix.** It briefly has no limit, and keeps none if it bypasses the bottleneck. See [idle-ports.md](../../idle-ports.md).

**Test.** `earlier_console_is_throttled_beside_idle_port`.
