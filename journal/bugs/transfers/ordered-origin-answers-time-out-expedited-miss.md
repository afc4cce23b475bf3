# Resumed generations passed an expedited one

Case: `ordered_origin_answers_time_out_expedited_miss`. A sweep of seed 8004632 found it. All results are simulated.

**Symptom.** In 1 of 600 timings, a console timed out after 12 s. It had a corrupting router, and an intact one behind a link of one generation per second.

**Wrong guess.** We had blamed the origin, which answers in order, and the case is named after that. The remedy would have been an absolute priority for expedited slices, which can starve others.

**Cause.** A trace of every Interest showed that the expedited request was the *oldest* on the link. The router had suspended three generations of another console. A resumed generation takes the path of
a repair: it is sent as urgent if the request window is open. The origin sends urgent slices first, their arrival reopens the window, and the next resumed generation follows.
The expedited one lacked 63 slices for 2 s, and took 9 s in all.

**Fix.** While a hop has an expedited request, a router sends the demand that would wait for a full window with normal priority. Hash pages, small contents, repairs of fewer than 7 slices,
moves and repetitions after a mismatch stay urgent. No request gains priority, so none can starve that did not before.

Any change gives a seed another trace, so a sweep alone proves little. We therefore enabled the rule in the failing timing only from 10 s on, just before the first resumed generation.
The expedited generation reached the router 3.6 s earlier, and the fetch succeeded. With the rule always on, 600 of 600 timings and 500 fresh seeds pass.

**Cost.** Such demand waits for up to one request window on the link. No format changed.

**Test.** `ExpeditedOrderTest`, and the case. The timeout after [repeated route changes](move-to-quarantined-router-loses-position.md) has another cause, and did not occur in these timings.

## The sweep still failed for some traces

Three later versions failed in 3, 1 and 1 of the 600 timings. We narrowed two new rules for small caches between them, partly to keep them out of this scenario, but the last failure also occurred with those rules disabled.
After unrelated changes it vanished, and timing 114 failed instead. The case became an expected failure again. Any new trace had about one failing timing in 600, so a pass of the sweep did not show that the fault was gone.

We traced one failure. Faults use up the first 7 s of the console's 12. The intact router then fills its window on a link that delivers about 100 slices per second, while the rate is still overestimated.
An expedited request waits 8 s behind those of four other generations, because the origin answers in order. Cancelling ordinary requests ahead of an expedited one might fix that; we did not build it.

## Three more causes

A count of timeouts is too coarse, so we recorded the console's longest gap in progress in each timing, and traced the longest ones. The median was 8.4 s of the 12 s, of which the faults explain about 4.
Each row adds to the one before. Runs from the second row on ended after 14 s.

| Change | Timings | Median gap, s | p99 | Longest |
|---|---|---|---|---|
| None | 401 | 8.35 | 10.7 | 12, twice |
| 1. An outage is no measure of capacity, and its lost packets are ignored | 207 | 8.43 | 10.7 | 11.4 |
| 2. An expedited Interest passes up to 7 others | 400 | 6.20 | 10.7 | 11.9 |
| 3. A rejected reservation is repeated | 400 | 6.14 | 9.0 | 9.7 |
| **The same, but the outage's packets count as lost** | 521 | 6.37 | 8.9 | 10.2 |

1. **Both timeouts were a collapse of the rate, not the order.** An inbound outage of 0.7 s began during the overshoot of a start-up. Under heavy loss, the controller limits its rate to the received packets
   per time, and the sample with the outage had 1 to 3 packets in 1.5 s. The rate fell from over 500 to 3 packets/s, on a link of 180, and needed 6 to 8 s to recover. A sample with a spacing above 1/3 s, that of the minimum rate, no longer sets that limit.
   We first blamed the transport, which reports the end of an outage after it has passed the first Data packet to the controller. Reporting it earlier left the collapse in the one timing that we ran again, where the face had not counted as silent.
   Ignoring the lost packets as well gained little, and would hide the tail drops of a path with a round trip above 1/3 s.
   That rule broke `tiny_shares_collapse_port`, which we had not run: at 15 kbit/s per console, such spacings are the overload. Of 21 seeds, 3 had a failed fetch, against 1 without the rule.
   Restricting it to faces without a rate hint, or to spacings of 64 packets at the estimated rate, left the case's seed failing. The spacing must now also exceed 16 times the face's mean. The table predates that.
2. **The origin answered in order,** as we had guessed at first, and that set the median. An expedited Interest is now queued as if it had arrived 8 Interests earlier. An absolute priority would starve a request that is expedited
   after it was sent, because only its reservation carries the flag. We tried no other offset. Behind a saturated parent with 30 consoles, whose fair gap is 11 s, the longest gaps of three seeds were 15.5 to 21.0 s without it, and 14.8 to 16.8 s with it.
3. **A parent without a route rejected the reservation, and kept the request.** Nothing updated that fetch again, so the miss was expedited at the edge and nowhere else, for 8 s. The fetch now waits among the blocked ones until the rejection ends.

The case is strict again, with its original seed and 600 timings, and passed after each of the next two changes as well. The gap still depends on the trace, and the margin of the worst timing is about 2 s.
`OutageDuringAnOverloadIsNoMeasureOfTheCapacity`, `OnlyARoutersExpeditedInterestPassesUpToSevenOthers` and `RejectedReservationIsRepeated` test one cause each. We have no run of real processes that shows these faults.
