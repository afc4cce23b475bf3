# A slow handshake keeps a fetch on a failing address (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** The mirror's first address answers with status 503, and the TLS handshake with the second takes 2.5 s. The fetch exits 3 after 40 s, without a request to the second.
- **Cause.** `kFailoverConnectTimeout` of 2 s includes the handshake, and never doubles.
- **Fix to try.** Apply it only to the TCP connection, or double it after each timeout.
- **Test.** `tests/e2e/cases/mirrors/slow_handshake_keeps_failing_address.py`, an expected failure.
