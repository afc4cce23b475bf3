# Consoles that overflow together each get the whole limit

An independent model tester found it in release 0.5.0.

**Symptom.** A router with a limit of 50 Mbit/s sent 230 over 5 s.

**Cause.** It counted its remote clients only every 250 ms.

**Fix.** It counts each on arrival. The peak on real processes was then 47 Mbit/s over 5 s, and 76 over 1 s. Consoles still apply the limit themselves.

**Test.** `overflow_limit_is_exceeded_by_herd`.
