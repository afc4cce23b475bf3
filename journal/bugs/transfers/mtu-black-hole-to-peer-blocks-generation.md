# A generation stayed at a peer whose link dropped its Data

An independent model tester (routers) found `mtu_black_hole_to_peer_blocks_generation`. When a peer link started to drop large packets, or was
policed, the generation in transit never completed, although the edge's uplink worked.

## Cause

A neighbor that had supplied one slice counted as able to send the rest after one round trip, whatever had happened since. It stayed the
only permitted hop, so no move had a target.

## Fix

The estimate for such a neighbor includes the delay of its answered requests, and the transfer time of the missing slices. Without the second
term, a link that still passed 10 or 50 packets per second kept its last generation. A generation that has left a neighbor for that reason no longer
counts as ready there, so it does not move back. [Overdue requests](policed-parent-keeps-requests.md) cover the link that trickles.

## Cost

A peer link that stalls for a few hundred milliseconds can make a second copy of a generation enter the group.

## Test

`ImpairedLinkTest.GenerationsLeaveTheirOwner`.
