# Peers without a DNS answer were not counted as origins

Found by an independent model tester (operator). Case: `unresolved_peers_split_history`.

## Symptom

Four origins without `--origin-count` named each other, and a name resolved only while its host ran. Each pair formed a network of two, and both committed one name.

## Cause

`PeerResolver` reported only the addresses that it had. It also reports after each lookup, so even a slow DNS server showed the origin a partial list.

## Fix

The resolver also reports how many peers have no address, and each counts as an origin. So does a peer that has a session but no route yet, and a
reachable origin that has not reported.

The case still failed now and then on a loaded machine. An origin without a count lists only running members, so a link that failed for a moment made the other origin
look replaced. Its return added one surplus origin to the count of 0, and the pair took that for a known count. An origin without a count now marks none as replaced.

## Cost

A new network without `--origin-count` does not start while a peer's name does not resolve.

## Tests

The case, `MembershipTest.OriginsWithoutACountWaitForPeersWithoutAnAddress` and `MembershipTest.OriginsWithoutACountKeepWaitingAfterTheirLinkHasFailed`.
