# A query over TCP uses only the first address of a name

Found by an independent model tester, on real processes. It is open.

**Symptom.** UDP is blocked, and the first of two addresses of a router's name is down. `fetch` succeeds over TCP, but `verify` exits 3, as do `info` and `list`.

**Cause.** `resolve_daemon_address` probes the addresses only over UDP, and keeps the first if none responds.

**Test.** The case `query_over_tcp_uses_only_first_address`, which is expected to fail, and passes with `CONTROL=1`.
