# Waiting consoles opened every router, and starved each other

An independent model tester (routers) found `referrals_starve_consoles_behind_saturated_parent`. Behind a saturated parent, 30 consoles held
about 500 sessions, and some got nothing for 40 to 90 s.

## Causes and fixes

| Cause | Fix |
|---|---|
| A stalled path opened every referred router | It keeps at most four that respond. The first stays, with its position upstream. The others are replaced after 3 s, or at once after a Nack while a router is untried |
| A UDP session that only waited counted as impaired after 3 s, so TCP was opened beside it | The time counts from the router's last report that all requests wait |
| An entry stayed expedited as long as anyone requested it. Each edge expedited another generation of the console, and all of them stayed in the parent's queue | An entry loses its priority with its last expedited demand |
| The parent took detours to its own edges. When they rejected a generation, it went to the uplink as urgent, because the open window of that detour counted as room | That window no longer counts |

The limit of four alone did not help: the case still failed, and a simulation with 8 consoles had gaps of 29 s for a fair share of 9 s. The
trace of the parent's uplink showed entries that had been expedited 50 s earlier. With all changes the longest gap is 12.4 s, and the trace is a
round robin. We also tried to restore an entry's old stall time when a neighbor expedites it again, and removed that: old times let new
demands pass the queue.

A backup path closed whenever the race opened another router. The race can now go on indefinitely, so an open backup path stays open
until the stall ends.

## Cost

If more than four routers respond and only one has the content, a path finds it after up to 1 s per further router instead of 0.4 s. A waiting
console starts about one session per second.

## Test

`SaturatedUplinkTest.WaitingConsoleUsesFourOfItsRouters`.

## Under CPU contention

On a machine with a load above 200, the case failed in 8 of 8 concurrent runs, and with release 0.4.0 in 4 of 6. In one traced failure, the parent's uplink fell from 650 to 300 slices per second
while a compiler ran on the same cores, and no slice was wasted. We have not found why the rate stayed low. That run limited the opening of
further routers behind a saturated upstream to fetches of 64 MiB or more, so that rule is not the cause, and we did not keep the limit.

We then traced the parent's controller beside busy loops, on two cores (real processes, one run per row).

| Loops per core | Generations per second | Result |
|---|---|---|
| 20 | The whole uplink | Passed |
| 80 | About two thirds of it, before and after the [reserve for stalls](../../clock-rate.md#stalls) | Before: one console timed out. After: passed, which one run cannot credit to the change |

At 80 loops, the jitter was 30 to 80 ms and the target delay followed it. Single delays still reached 450 ms, and up to 64% of a window's packets were dropped, probably by the late emulator. The rate fell after each such event, and recovered in 2 to 8 s.
A delay that lasts for several loops is a queue by every measure that a receiver has. In the simulator, stalls of 50 to 700 ms of one host or link, for a fifth of the time, cost a median of at most 5% beyond the time in which the sender or the link stands still
(`congestion_benchmark stall-long`). We changed nothing for them.
