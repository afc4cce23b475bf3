# Clocks, caches and budgets extended the life of a mirror's record

Found by an independent model tester.

**Symptom.** A withdrawn version was installed after a system suspend, with a slow clock, behind a caching proxy, and beside a mirror path without budget.

**Cause.** The expiry was kept in a clock that stops during a suspend, and compared only with the clock of the console. The request allowed any age. A disabled path kept its last record.

**Fix.** A step between the two clocks shortens the record's life and repeats the request. The server's `Date` counts if it is later. Requests have `max-age=60`. A disabled path discards its record when that is due.

**Tests.** `MirrorSetTest.DoesNotCommitAfterItsRecordHasExpiredDuringASuspend`, `suspend_extends_mirror_record`, `slow_clock_accepts_expired_mirror_record`, `caching_proxy_serves_withdrawn_record` and `exhausted_mirror_hides_withdrawal`.
