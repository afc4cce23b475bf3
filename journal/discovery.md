# Announcements and referrals

These choices follow from the requirements. The rejected options were not built.

## Who proves a public address

A signature shows who claims an address, but not that the address is theirs. One compromised router could claim a third party's address with the prefix
0.0.0.0/0.

| Option | Why not |
|---|---|
| The router signs | Proves nothing about the address |
| The referring router connects to each router | A bootstrap router needs 6,000 sessions, and a route to every public address |
| The console checks a signature | A console has only the publisher's key, not the network's root |
| **A neighbor sends a nonce to the address, and signs too** | A false announcement needs two compromised nodes |

Checking two certificates and two signatures of every announcement on every node is quadratic in the number of routers. A node checks one when it
first refers a client to it, when two versions conflict, or when its log is half full.

## When the referral travels

It is the first message of the session, so it arrives with the manifest. Simulated time for 20 kB from warm routers, with 22 ms to a near router and 82 ms to
the bootstrap router:

| Path | Time |
|---|---|
| Lists the near router | 90 ms |
| Fetches from the bootstrap router | 298 ms |
| **Is referred** | 235 ms |

That adds 1.8 bootstrap round trips, where the goal was one. A referral inside the Challenge would reach the goal and need no session at the bootstrap
router, but would run the prefix lookup for unvalidated addresses, and make the Challenge larger than the Hello. A console pays the cost once, because it remembers
its routers.

The bootstrap router gets no requests while the near router connects. Its first generation alone would be 2.5% of a 10 MB fetch.

## Load

Only "busy" travels, over two hops. A bootstrap router in another region does not see it, and picks at random; the consoles' trials correct that. Flooding load would
cost every link 1,200 messages per second if 6,000 routers changed state every 5 s.
