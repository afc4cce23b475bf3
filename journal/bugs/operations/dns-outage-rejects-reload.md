# A DNS outage rejects a valid reload

Found by an independent model tester, on real processes. It is open.

**Symptom.** A router's `public-address` is a DNS name, which does not resolve during a SIGHUP. The router logs a failed reload, and keeps serving the names of the removed publisher key.

**Cause.** `reload_config` loads the whole configuration, which resolves `public-address`, `listen` and `admin`, although a reload applies none of them.

**Test.** The case `dns_outage_rejects_reload`, which is expected to fail, and passes with `CONTROL=1`.
