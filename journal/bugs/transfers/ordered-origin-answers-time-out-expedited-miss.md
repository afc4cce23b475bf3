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

## The sweep still fails for some traces

Three later versions failed in 3, 1 and 1 of the 600 timings. We narrowed two new rules for small caches between them, partly to keep them out of this scenario, but the last failure also occurred with those rules disabled.
After unrelated changes it vanished, and timing 114 failed instead. The case is an expected failure again. So any new trace has about one failing timing in 600, and a pass of the sweep does not show that the fault is gone.

We traced one failure. Faults use up the first 7 s of the console's 12. The intact router then fills its window on a link that delivers about 100 slices per second, while the rate is still overestimated.
An expedited request waits 8 s behind those of four other generations, because the origin answers in order. Cancelling ordinary requests ahead of an expedited one might fix that; we did not build it.
