# A few TCP fetches still exceed the factor of 2

Case: `few_tcp_fetches_exceed_factor_two_under_loss`. It is open, and is what remains after [the restart of BBR's start-up](tcp-fetch-exceeds-factor-two-under-loss.md).

**Symptom.** At 100 Mbit/s, 40 ms and 10% independent loss, with UDP blocked, 4 of 390 fetches of 15 MB took more than twice their loss-free time, and the slowest 2.26 times (real processes).
The earlier case allows 1 of 30. It passed 8 of 8 runs on idle cores, and failed 1 of 5 beside other load. This case allows none of 300. In its one run, on a loaded machine, 4 exceeded the factor; the median was 1.44 and the maximum 2.23.

**Cause.** We traced none of these fetches. Over TCP, the kernel's BBR sets the rate, and the router restarts its start-up at most three times.

**No further fix was built.** More restarts would also hit policers and short queues, which look like random loss.
