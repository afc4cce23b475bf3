# Idle consoles hold parts of the overflow limit

**Symptom.** On real processes, a remote console fetched 6 MB under `--overflow-limit 16Mbit/s` in 3.4 s alone, and in 49.5 s beside 15 remote consoles that
waited for a release. Consoles that wait for a release do not follow offers, so those of a region stay remote after its outage.

**Cause.** The router divided the limit among all remote sessions.

**Fix.** It divides the limit among the sessions that were sent a slice in the last second. Each other one keeps the limit over all sessions, so a release
that starts them all at once exceeds it by at most a factor of 2, until the next notices. The fetch now takes 3.3 s.

The test is `test_idle_remote_consoles_take_no_part_of_the_overflow_limit`.
