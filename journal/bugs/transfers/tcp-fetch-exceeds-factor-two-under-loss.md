# Over TCP, 10% loss made some fetches several times slower

An independent model tester (routers) found `tcp_fetch_exceeds_factor_two_under_loss`. At 100 Mbit/s, 40 ms and 10% independent loss, 4 of 30 fetches of
15 MB took more than twice their loss-free time, and up to 3.3 times.

## Cause

The kernel's BBR leaves its start-up after three rounds without a gain of 25%. Loss recovery produces such rounds at any rate, and BBR then climbs slowly. In one
trace it left after 184 segments, and needed 5 s for a transfer of 1.3 s. The simulator's model of TCP does not have this behavior.

## Fix

The router samples each new connection every 20 ms while it writes. If the start-up has ended with over 2% of retransmissions, unsent bytes and no queue, it selects
Reno and then BBR, which starts BBR again with the present window. It does so at most three times, and never after it has seen a queue.

Replacing the slow connection from the client was the other option. A client cannot tell a slow start from a slow link, and would lose the slices in flight.

| Variant | Fetches of 30 above 2 | Largest ratio |
|---|---|---|
| A first attempt, which never acted: the gain is 0 before the first ACK, and that counted as a loss-free end of the start-up | 5, 6 | 3.57, 2.82 |
| The fix | 0, 0, 0 | 1.58, 1.93, 1.80 |

Larger samples show that [about 1 in 100 fetches](few-tcp-fetches-exceed-factor-two-under-loss.md) still exceeds the factor.

## Cost

A policer or a very short queue looks like random loss, and gets up to three more start-ups per connection. Each sample takes three system calls, until the decision is final.

## Test

`BbrRestarterTest` checks the decision on the samples of such a trace. CI has no test with the kernel's BBR on a lossy link.
