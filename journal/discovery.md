# Announcements and referrals

Options without numbers were not built.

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

At first it was the first message of a session, and arrived with the manifest. With 22 ms to a near router and 82 ms to the bootstrap router, 20 kB took
90 ms from a listed router, 298 ms from the bootstrap router, and 235 ms with a referral: 1.8 bootstrap round trips more.

The first simulation with 80,000 consoles in 10 s showed a worse cost. Each console sent about 35 Hellos to outlast loss bursts, got as many Challenges, and
then a session and a record. That filled the bootstrap router's egress, which the scenario scales to 162 Mbit/s. The consoles stalled, and all opened TCP connections too.

| Design (simulated) | Added round trips | Gbit/s after 3.5 s, with 28,418 consoles of 1 Mbit/s |
|---|---|---|
| Referral in the session | 1.8 | 10.3 |
| **A stateless redirect replaces the Challenge, and repeated Hellos are filtered under load** | 1.0 | 23.8 |

The two changes were measured together. On a real router, the filter leaves 6.6 replies of 29 Hellos per console. The earlier objections to a stateless
answer were wrong: two addresses keep it below twice the size of the Hello, and the prefix lookup replaces five HMACs. The client does not send fewer Hellos,
because it cannot know that an address is a bootstrap router, and small fetches need them (small-fetches.md).

Each copy of a Hello gets its own random decision, so the first reply counts. A router that has kept a client must not draw again in the session's referral, or it
would keep 1/n² of its region's clients.

## Load

Only "busy" travels, over two hops. A bootstrap router in another region does not see it, and picks at random; the consoles' trials correct that. Flooding load would
cost every link 1,200 messages per second if 6,000 routers changed state every 5 s.
