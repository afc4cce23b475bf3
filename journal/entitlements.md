# Entitlements

## Problem

Anybody could list and download every released build at the studio's cost. [docs/entitlements.md](../docs/entitlements.md) has the threat model. Four facts constrained the design:

- Routers of 0.4.0 serve every record whose key they trust, and must parse every log entry, or their checkpoints stop matching for all names.
- A worker answers from its memory cache by content ID, without the catalog.
- An observer can compute all keys of a client's session, and can move that session to its own address.
- 20,000 consoles per second on 8 cores leave 400 µs for each.

## How a router learns of a restriction

| Option | Result |
|---|---|
| A setting `restrict = PREFIX` | Rejected. It fails open: a router that lacks it, or has 0.4.0, serves the names |
| A new record type, or a flag in the manifest | Rejected. 0.4.0 cannot parse the log entry, so it would lose the public names too. Filtering the log breaks its checkpoints, as in [hidden-names.md](hidden-names.md) |
| A delegation to another key, encoded as a record that 0.4.0 relays | It needs no change of 600 configurations. But consoles, origins and routers must then order it with the names, also during a restart or a restore, and trust would depend on the catalog. Not built |
| Only encrypt the content | Rejected. Anybody could still list names, and download at the studio's cost |
| **A publisher key that exists only inside the restriction** | Chosen. A node trusts the names only if it has the restriction, so every node that lacks it fails closed, through the existing handling of untrusted keys. No stored format, log entry or handshake changes |

Its cost is one reload of each node for each restricted prefix. Tokens cover any part of a prefix, so most studios need one.

## What a token proves

| Option | Result |
|---|---|
| A bearer token | Rejected. Sessions are not encrypted |
| A MAC under a key that routers share | About 1 µs, but every router could issue tokens |
| The console signs the handshake with Ed25519 | No further round trip, but two verifications, a second key for the sealed content key, and a change of both handshakes |
| **Ed25519 token, and an X25519 proof on a message channel** | Chosen. One console key serves the proof and the sealed key. The same code serves UDP, TCP, renewals and changes of the address. It costs one round trip |

## Where the gate is

`InterestResponder` asks the gate when an Interest arrives, and again before it answers, because a router that is loading its catalog learns of the content while the Interest waits.
That one place covers routers and origins, both caches and both transports. The catalog updates the shared table of restricted contents inside the call that adds a manifest,
so no worker can see a generation before its restriction. An entry stays when its last manifest goes, because the caches are erased later.

A listing shows a restricted name only if its prefix is under the same restriction. A page therefore depends on the token only in [one case](bugs/operations/channel-reveals-target-of-other-title.md).

The gate first compared the address of the session. A session handles the frames of a new address before it has validated that address, so such an Interest was granted, and its repairs followed the
session. `test_session_at_a_new_address_needs_a_new_proof` showed it once, under TSan. The gate now compares the source of the latest packet.
`RenewalTest.InterestFromAnUnvalidatedAddressNeedsANewProof` forces that order in virtual time, and fails if the gate compares the session's address.

The gate has no timers. It compares the expiry when a request needs it, so 100,000 idle sessions cost nothing. The client takes the time of its renewal from the router's answer, because the clocks of consoles are often wrong.

## Cost

Real processes, `bench/router/run --workers 8`, on 32 idle cores, 3 alternating runs, with Ed25519 tokens (`d18fa108`). Each console has its own key and token.

| Case | Public | Entitled |
|---|---|---|
| `unshaped`, Gbit/s per core | 11.9 to 12.5, median 12.2 | 11.8 to 12.8, median 12.2 |
| `paced`, Gbit/s per core | 5.6 to 6.0, median 5.8 | 5.7 to 6.0, median 6.0 |
| `handshakes`: 40,000 consoles in 2 s, of which resolved after 2.2 s | All, on 5.0 to 5.2 cores | **16,500 to 19,500,** on 7.5 cores |

A transfer pays nothing measurable, although the runs differ by more than the 2% of the goal. The goal of 20,000 consoles per second was missed. The wrong guess was that a console had
400 µs for its token: a plain handshake with its name already took 280 µs, mostly for repeated Hellos, and a saturated router gets more of them.

| Step | Result |
|---|---|
| The two OpenSSL calls, one thread | X25519 42 µs, Ed25519 107 µs |
| Reuse their contexts | 36 µs and no gain. Not kept |
| No series of repeats for the gate's messages on a busy router | 19,500 to 19,800 resolved in the same runs. Kept |
| Sparse Hellos from a console with a token | Built and dropped, because the router's [filter of Hellos](handshake-storm.md) does that only under load |
| **A delegated RSA-2048 key for each process of the login service** | `openssl speed` gives 16 µs for a verification, and 260 µs for a signature. A token grows by 530 bytes. Kept. The issuer key, the restriction and the mirror's keys stay as they were |

With the delegated key and the filter of Hellos together (`135e940f`), measured in the same way. Their separate gains on 8 workers are not measured.

| Consoles | Cores, over the run | Time to the resolved name, median and p99 | Unresolved at the end |
|---|---|---|---|
| 40,000 public ones in 2 s; a run of 2.2 s | 4.0 | 0.08 s, 0.15 to 0.19 s | 0 |
| The same with tokens | 6.1 to 6.4 | 0.13 to 0.14 s, 0.24 to 0.25 s | 9 to 15 |
| 64,000 with tokens in 3.2 s; a run of 4 s | 5.5 to 6.0 | 0.13 to 0.15 s, 0.24 to 0.32 s | 0 |
| 30,000 with tokens in 2 s; a run of 2.6 s | 4.3 to 4.4 | 0.12 s, 0.22 to 0.23 s | 0 |

The goal is met, with little room. A token adds about 120 µs, of which the two OpenSSL calls should be half, and the packets of the further round trip the rest. The generator sent 3 to 11% of its packets over 5 ms late.
Tokens of `rankcast token issue` still cost an Ed25519 verification each. Verification runs on the workers, so a storm above the limit delays their transfers.
