# A DNS outage rejected a reload

Found by an independent model tester, with real processes.

**Symptom.** A removed publisher key stayed trusted if the unchanged `public-address` did not resolve.

**Cause.** A reload looked up addresses that it never applies.

**Fix.** An unchanged `listen`, `admin` or `public-address` keeps the address of the start. `--check` still looks them up, because it predicts a start.

**Tests.** The case `dns_outage_rejects_reload`.
