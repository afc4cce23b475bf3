# A console starved behind a slow uplink that flaps

The checker's seed 10050771 showed it first, and an independent model tester (routers) reproduced it as `flapping_slow_uplink_starves_console`.
The uplink delivered one generation per second, and was down for 0.7 s of every 3 s. One of four consoles timed out after 12 s.

## Cause

Each outage rejected all Interests. That restarted the timer after which a miss is expedited, and after the outage the uplink went to
whichever console retried first.

## Fix

1. A console's wait ends only with an answer ([the order](shared-address-starves-behind-saturated-uplink.md)). Its stall time, and no longer the
   arrival of its Interest, orders the admission queue and the consumer. A console that replaces its stalled miss loses one second of its position,
   so it cannot stay first by cancelling.
2. That alone left gaps of 15.1 s in the simulation. The trace showed that the first console to retry still got the idle link, ahead of
   generations that lacked only 4 to 25 slices, which then met the next outage. A router without a next hop now keeps requesting its expedited entries for
   their idle lifetime of 5 s, and retries blocked generations in the order of their stall times.

Our first test measured a gap of 20.7 s before and after the change. Its four contents had the same bytes, and so one content ID, and it
counted the time after the fetches had ended.

## Seed 10050771

These changes lowered its failures from 6 to 4 of 256 timings. Traces of every Interest and Nack showed two more ways in which the console lost its position:

| Cause | Fix | Failures left |
|---|---|---|
| The parent has 2 MiB of cache. It restricted the slow link's face to one open Interest, and rejected the expedited one every 200 ms, in favor of whichever was retried first | A neighbor's expedited Interests pass that restriction, and their entries survive an *overloaded* Nack | 2 |
| A route change caused a *not closer* Nack. A router retries such a Nack only for a young entry, so it passed this one on, and the console's miss started again | An expedited entry retries every transient Nack while the router has a next hop | 0 |

## Cost

A generation can be completed for a console that has left, once per outage and stalled console.

## Test

`SaturatedUplinkTest.ShortOutagesDoNotRestartTheWaitOfAConsole` and `DegradedScenarioTest.ExpeditedMissKeepsItsPositionThroughNacks`.
