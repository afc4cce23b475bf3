# A connection that outlives its fetch

Each fetch had its own sockets and sessions, so a launcher paid a lookup, a handshake and a slow start for every name.

| Option | Outcome |
|---|---|
| A client object that owns the paths and runs all fetches on one thread | Not built. Pause, rate limit, budgets and `add_path` are documented per fetch, and a session has one name subscription |
| A client object that pools idle connections by their paths | Chosen. Every call keeps its meaning. Fetches that overlap in time have separate connections |

Simulated: 300 fetches of 200 kB, 3 s apart, over 20 Mbit/s and 40 ms. Seconds at p50 / p99.

| Connection | No loss | 10% loss in bursts of 4 |
|---|---|---|
| New for each fetch | 0.237 / 0.240 | 0.294 / 0.391 |
| Reused, first attempt | 0.166 / 0.175 | 0.221 / 0.496 |
| Reused, with the repeat budget renewed | 0.166 / 0.194 | 0.230 / 0.338 |

The first attempt made the tail worse than a new connection. A client session may repeat Control packets only in its first 2 s
([small-fetches.md](small-fetches.md)), so later fetches waited for timeouts. Each end now renews the budget when it sends
the first message after a finished transfer.
