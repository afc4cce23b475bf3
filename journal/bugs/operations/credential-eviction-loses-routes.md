# A full table of origin runs discards new credentials

Case: `credential_eviction_loses_routes`, found by an independent model tester. It is open.

**Symptom.** One origin restarts about 500 times. An edge router then reconnects to its parent after a restart of all origins, and has a route to only 1 of 4. It confirms no record, and exits 3 for an unknown name.
The case aims at the limit of the table. A loop of 200 restarts of all origins lost one route once.

**Cause.** At 512 known runs, `TrustExchange::handle_credential` evicts each that has no destination. A neighbor sends all credentials before their Update, so that includes those that have just arrived.
Their advertisements then count as unsigned, and the neighbor does not send them again.

**Test.** The case is an expected failure.
