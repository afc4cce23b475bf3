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

## The second failure

The case failed again on a slower machine, where each outage lasts longer than the nominal 0.7 s. With outages of 0.75 to 1.2 s, release 0.4.0 failed 1 of 8
real runs. The uplink was busy throughout and wasted nothing, so the turns were wrong. Simulated traces of every Interest showed two causes.
The figures are the longest time between two generations of one console, for outages of 0.7 to 1.0 s. A round of all four consoles takes 6 to 6.6 s.

| Change | Cause | 0.7 s | 0.75 s | 0.8 s | 0.85 s | 0.9 s | 0.95 s | 1.0 s |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | | 9.0 | 9.1 | 9.2 | 9.4 | 8.6 | 8.6 | 10.9 |
| A retained entry stays the console's stalled miss | Our first guess: the console repeats its Interests in any order | 9.0 | 9.1 | 9.2 | 9.4 | 8.6 | 8.6 | 10.9 |
| The same if any face of the console waits for it | A stalled console also opens TCP. The first Interest on that face got a second expedited entry, so one console took up to three turns per round | 8.9 | 7.5 | 7.7 | 7.8 | 7.9 | 10.3 | 9.6 |
| An expedited entry keeps its decoder when its session ends | The console replaced its session during an outage, and the router discarded a generation that lacked 19 slices | 8.9 | 7.5 | 7.7 | 7.8 | 7.9 | 8.4 | 9.6 |

What remains is one ordinary generation that starts in the 1 to 2 s before a console counts as stalled. A console's wait still grows with the number
of stalled consoles, because only whole generations reach it.

Tests: `StallDetectorTest.ConsoleKeepsItsOneStalledMissWhileItRepeatsItsInterestsOnTwoFaces` and `StarvationTest.StalledMissKeepsItsSlicesWhenItsConsoleReconnects`.
