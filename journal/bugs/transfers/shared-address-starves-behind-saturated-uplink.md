# Consoles behind one address starved on a saturated uplink

An independent model tester (routers) found `shared_address_starves_behind_saturated_uplink`. Without any fault, 80 of 80 consoles behind one NAT
address got no byte for 60 s while 30 others saturated a 20 Mbit/s uplink.

## Cause

Expedited misses precede all others, and the stalled misses of the 30 filled the uplink. The only way into that class took one second
per waiting face of the address: 80 s, although all 80 waited for the same generation.

## Fix

`StallDetector` now keeps one wait per console, identified by address and node ID, and the order has one property: a console is stalled
at most 6 s after its miss became its oldest, and stalled consoles are served in that order, one miss each. The delay of an address counts its
different generations instead of its faces, and ends at 5 periods.

We considered capping the share of expedited misses at a half, so that weights apply again. We did not build it: it doubles the longest wait
of every stalled console, and the admission queue of a small cache would still give the whole address one turn.

## Cost

A client with n sessions and node IDs can now have n misses expedited every 5 s instead of one per second. A router cannot tell it from n consoles
behind a NAT.

## Test

`SharedAddressTest`, with one generation, with 40 different ones, and with a 4 MiB cache.
