# Eight concurrent publishes reached the limit of 256

Found by an independent model tester, with real processes.

**Symptom.** 8 of 12 concurrent publishes with a long chain of bases exited 3.

**Cause.** Each publish offers up to 32 aliases in sessions of their own. The limit exists for the open files of transfers, but counted every session.

**Fix.** Only uploads and aliases with a transfer count. Other aliases have a bound of 32 per publish. Deferring offers at the limit was rejected: an alias holds a session on each origin,
so two full origins can wait for each other.

**Tests.** `AliasTest.AliasesDoNotCountTowardsTheLimitOfPublishes`, and the case `parallel_publishes_exceed_session_limit`.
