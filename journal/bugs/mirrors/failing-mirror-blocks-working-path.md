# A failing request blocked the working ones

Found by an independent model tester.

**Symptom.** After one status 503 on a slow link, the bytes of 7 other connections were no progress. A dead mirror took each turn of the rate limit, and a silent one cancelled the request at a slow router. Each gave exit 3.

**Cause.** The state of the whole mirror decided about progress, and its position in the list about its turn. An idle mirror could take any request.

**Fix.** The bytes of a first attempt are progress. Mirrors take their turns in the order of their failures, and an unreachable one takes no request from a router that responds.

**Tests.** `mirror_error_hides_progress_on_slow_link`, `dead_mirror_takes_rate_limit_of_other_mirror` and `silent_mirror_times_out_fetch_from_slow_router`.
