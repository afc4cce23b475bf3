# A reload kept a removed TLS certificate

Case `reload_keeps_removed_tls_certificate`, found by an independent model tester (operator's tools).

**Symptom.** After `tls-certificate` was removed, the daemon logged a reload and kept presenting the certificate.

**Cause.** The reload skipped an empty setting.

**Fix.** It returns to the self-signed certificate.

**Cost.** None.

**Tests.** The case.
