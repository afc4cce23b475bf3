# A router that waits for its core serves too few consoles

An independent model tester found it in release 0.5.0.

**Symptom.** It sent 45 to 66% of its rate under equal shares.

**Cause.** The wait counted as CPU load, so the capacity followed the goodput downwards.

**Fix.** Only CPU time makes the CPU the port, and a starved worker shares equally. See [idle-ports.md](../../idle-ports.md).

**Test.** `SharesEquallyWhileTheWorkersWaitForTheirCores`. `order_starves_consoles_on_busy_host` is still expected to fail, because the rate under either policy varies between runs by more than its tolerance.
