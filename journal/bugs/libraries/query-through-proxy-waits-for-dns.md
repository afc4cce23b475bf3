# A query through a proxy waits for the resolver

Found by an independent model tester, on real processes. It is open.

**Symptom.** A firewall drops DNS queries. With two routers, a proxy and `--timeout 3`, `info` took 20 s and `verify` 41 s, while `fetch` took 1 s.

**Cause.** `resolve_query_endpoints` calls the blocking `resolve_addresses` for each router and query, before it chooses a placeholder.

**Test.** The case `query_through_proxy_waits_for_dns`, which is expected to fail, and passes with `CONTROL=1`.
