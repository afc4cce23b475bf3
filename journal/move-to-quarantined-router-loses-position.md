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

A later sweep had 1 timeout in 600 timings, with another cause. After an origin's power loss at 7.5 s, the intact router verified nothing for 4.7 s. The expedited generation had kept its priority at
each router, but its origin answers in order, and four generations of another console preceded it on a link of one generation per second. It arrived 0.3 s after the timeout of 12 s.
An origin could send expedited slices first. We did not build that, because an absolute priority has starved consoles before ([shared addresses](shared-address-starves-behind-saturated-uplink.md)).

## Cost

One slice per moved request.

## Test

`ConsumerTest.EachMoveToAQuarantinedFaceLeavesAReservation`. The case `ordered_origin_answers_time_out_expedited_miss` runs the 600 timings, and is expected to fail.
