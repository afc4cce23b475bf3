# A move to a corrupting router lost the position of an expedited miss

`TimingVariantTest.CorruptingRouterDoesNotTakeTheRequestsOfAnIntactOne` failed now and then after unrelated changes. The test is deterministic, but each change gives it other traces,
and 3 of 600 timings of its seed 8004632 timed out. It is simulated; we have no case with real processes.

## Cause

A console has a router that corrupts everything, and an intact one behind a link of about one generation per second. We printed each Interest, Cancel and verification.
After 3 s, the console moved a request to the quarantined router. Only the oldest request left a reservation, but the intact router had expedited another one. That miss lost
its priority, and its generation, which reached the parent 1 s later, waited for another 2 s.

## Fix

Each waiting request that moves to a quarantined hop leaves a reservation. That alone did not help: the wrong slices completed the rank within milliseconds, which removed every request of the generation.
Reservations now stay until the verification if a quarantined hop has supplied slices.

1 of 800 timings still times out, which is too few failures to prove a lower rate. In that trace, a route change made a router cancel and repeat its expedited Interest twice,
and its parent served another stalled console in between. We left that open.

A later sweep had 1 timeout in 600 timings, with [another cause](ordered-origin-answers-time-out-expedited-miss.md).

## Cost

One slice per moved request.

## Test

`ConsumerTest.EachMoveToAQuarantinedFaceLeavesAReservation`.
