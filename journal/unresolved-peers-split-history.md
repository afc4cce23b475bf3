# Peers without a DNS answer were not counted as origins

Found by an independent model tester (operator). Case: `unresolved_peers_split_history`.

## Symptom

Four origins without `--origin-count` named each other, and a name resolved only while its host ran. Each pair formed a network of two, and both committed one name.

## Cause

`PeerResolver` reported only the addresses that it had. It also reports after each lookup, so even a slow DNS server showed the origin a partial list.

## Fix

The resolver also reports how many peers have no address, and each counts as an origin. So does a peer that has a session but no route yet, and a
reachable origin that has not reported.

## Cost

A new network without `--origin-count` does not start while a peer's name does not resolve.

## Tests

The case, and `MembershipTest.OriginsWithoutACountWaitForPeersWithoutAnAddress`.
