# Node identities

All 604 nodes shared one key, and each node stated its own role. With the files of an edge router, a process joined as an origin and had
`purge` accepted. Reading the code showed what a correct role check alone would leave open, because routers relay everything:

| Message from a router | Lasting effect |
|---|---|
| A tombstone under its own key, with a huge sequence number | The name is hidden for good: a record of an untrusted key supersedes, and origins store it |
| A Prepare with the highest ballot | No later publish succeeds. It needed only the publisher's public key |
| A delta without one entry | A confirmed "not found" |
| A route with the highest sequence number | All honest routes stay infeasible |
| Queries with the victim's next query IDs | Signed answers from before a publish, to replay after it |
| A Hello with another node's ID | The honest face becomes a duplicate |

`MisbehavingRouterTest` plays the first five against real certificates. The neighbor table now pairs each node ID with the certified name.

## Costs

CPU time with OpenSSL 3.0.19, measured once on a loaded machine:

| Operation | µs |
|---|---|
| Self-enrollment | 3,100 |
| TLS handshake, both sides | 1,670 |
| Certificate check | 236 |
| Signature check | 103 |
| Signing 1, 8 and 32 answers together | 34, 44 and 71 |

600 routers may send 30,000 confirmation queries per second to each origin. At 34 µs each, that is its whole thread. So the answers of one
poll share a signature through a hash tree, and the batch grows with the load. The saturated case is extrapolated, not run.

## Handshake

TLS follows the stateless Hello and Challenge, so a session starts after 3 round trips instead of 1. A ClientHello inside the Hello would
save one, but a forged address could then make the responder sign. The Challenge's proof and the flights' tags use the root's public key
as a MAC key. A wrong network key therefore still shows after one round trip, and strangers never reach the TLS parser.

The first version repeated flights like Hellos: three copies, first after 2 ms. On a 0.2 Mbit/s link, an overload test then found
no pending Interest at a router 1.7 s after its start. Single copies every half RTT, and three only after 100 ms, pass it.

The trace hash covers packet bytes, so OpenSSL's global random generator would have made traces differ. A provider in a private library
context feeds TLS from the face table's seed instead.

A review found that the initiator checked revocations only when the certificate arrived. A revoked peer could delay its last reply until
a restarted router had learned the revocation, and keep the session.

## Signing a log that is compacted

These options were compared on paper:

| Option | Why not |
|---|---|
| A hash chain, or signed deltas | Every replica must keep replaced entries for the origin's whole run |
| Only a signed digest of the current entries | Nothing may be applied or relayed before the end of the log: 13 s per hop for 10,000 names |
| Signed pages | Each change sends up to two whole pages |
| A signature per entry, and a signed digest of the current versions (chosen) | 64 bytes and 103 µs per entry |

With 10,000 names on 4 origins, a router's heap grows from 14 to 20 MB (simulated), and loading takes 4 s more of CPU time (extrapolated).

Signing with the identity's key would need new signatures on all entries after a rotation, and would stop the routers that rotate later.
A run key, which one small credential binds to each identity, avoids both.

Signatures do not stop a next hop from withholding a log. Quarantine after a timeout would also hit the honest routers behind it. Entries
prove themselves, so any neighbor that shows a later checkpoint can supply them, with no risk of a loop.

## Simulation time

The guess was that real cryptography would cost little. With signatures alone, before TLS, libcrypto took 63% of a name-history
simulation, and the power-loss tests took 28 to 35 s instead of 13 to 16 s. A cache of results would not help with answers and handshakes,
which never repeat. Simulations now use an `Identity` with checksums of the real sizes. The face, router, misbehavior and end-to-end tests keep
OpenSSL. 80 checker seeds take 104 s of CPU time instead of 94 s, in one run each.

## Revocations across a restart

A router first relied on its neighbors to repeat every revocation. If the revoked node was the only one that it reached, nobody did.

| Option | Verdict |
|---|---|
| Accept no session until an origin has confirmed the list | A router without origins could not serve its cache, and the confirmation would pass through the revoked node |
| One file with all revocations | One damaged byte, or two routers in one directory, would lose them all |
| A file per revocation (chosen) | Each proves itself by its signature. The router reads them before it opens a session |

## Left open

- Distances are not signed, so a router can claim distance 1 and drop what it attracts. A hash chain per sequence number would
  limit the lie to one hop.
- A revocation names a node for good. Revoking only the certificates before some time would depend on clocks.
