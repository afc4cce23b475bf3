# One status 503 moved a fetch to an unreachable address

Found by an independent model tester.

**Symptom.** Beside a second address that drops SYNs, three errors cost 30 s and the fetch. It was a regression of [choosing the addresses](libcurl-chooses-addresses-and-proxies.md).

**Cause.** Each error excluded the only working address, until a connect timeout of 10 s.

**Fix.** The other addresses get 2 s to connect. If none does, no address is excluded for 20 s. The case takes 5.9 s, against 1.9 s with 0.5.0.

**Tests.** `error_moves_fetch_to_unreachable_address`.
