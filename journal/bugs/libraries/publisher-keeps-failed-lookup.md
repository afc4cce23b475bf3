# A Publisher kept a failed DNS lookup, and commands waited for silent ones

Two independent model testers (libraries, field use) found these. The cases are `publisher_keeps_failed_lookup` and `silent_dns_delays_commands`, which are also the tests.

A `Publisher` resolved its origins once, and dropped a name that failed. It could never publish again, nor follow an origin to a new address. Each call now resolves them, and falls back on the constructor's answer,
so that a DNS outage does not stop a build server that worked through it before.

The same function waited for every lookup, outside `--timeout`. With a silent DNS server, a rollback waited 10 s for each name although its other origins were numeric. Lookups now run on detached threads, and end at
`--timeout`. After 1.5 s, the command goes on without the slow ones if enough other addresses answer a probe. Without the probe, a dead numeric address would have displaced a live name with slow DNS.

The cost is the DNS lookups in each call of the library.
