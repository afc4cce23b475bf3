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
