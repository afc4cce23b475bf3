# A dead mirror takes the rate limit of a working one

Found by an independent model tester, on real processes. It is open.

**Symptom.** With `--rate-limit 100kbit/s` and the first of two mirrors down, a fetch exits 3 without any data. With 400 kbit/s, 600 kB took 40 s instead of 12 s.

**Cause.** `MirrorSet::start_requests` advances the shared pacing time also for a request that fails. The first mirror's backoff is shorter than that pause, so it takes the next turn too.

**Test.** The case `dead_mirror_takes_rate_limit_of_other_mirror`, which is expected to fail, and passes with `CONTROL=1`.
