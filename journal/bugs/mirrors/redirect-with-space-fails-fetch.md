# A redirect with a space failed a fetch

Found by an independent model tester.

**Symptom.** The fetch exited 3, and blamed the scheme of the URL. It was a regression of [following redirects in the client](libcurl-chooses-addresses-and-proxies.md).

**Cause.** libcurl encodes a `Location` only when it follows it.

**Fix.** The client percent-encodes spaces and UTF-8 after the host.

**Tests.** `redirect_with_space_fails_fetch`.
