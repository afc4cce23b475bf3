# A TLS certificate that no client can use was accepted

Case `unsupported_tls_curve_stops_tcp_consoles`, found by an independent model tester (operator's tools).

**Symptom.** After a reload with a key on secp256k1 or a Brainpool curve, consoles without UDP got no response.

**Cause.** OpenSSL loads such a key, and fails only in a handshake.

**Fix.** Loading makes one handshake in memory, with the client's own settings. A list of curves would have repeated those.

**Cost.** One handshake per reload.

**Tests.** The case.
