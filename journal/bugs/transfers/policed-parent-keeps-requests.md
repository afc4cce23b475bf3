# An edge left requests on a policed parent

An independent model tester (routers) found `policed_parent_keeps_requests`. With one of two parents policed to 10 packets per second,
fetches of 2 s stalled for 10 to 60 s.

## Cause

A request's finish time came from the controller's rate, which stayed high, and from the time since the hop's last slice, which each trickled slice reset.

Writing the test showed two more, which also apply to a link that passes no Data at all. A request moved only to an open window, and new
generations refill that of a busy parent at once, so it stayed until the router's backlog had ended. And a hop's delay widened its own window, as if its
upstream were slow: the dead link collected 6,400 slices, and the intact one 9,000 for a window of 550.

## Fix

- A request is overdue if the hop's slices, at a quarter of the estimated rate, leave more than 0.4 s plus 8 round trips of its time unexplained.
  That time is its delay.
- An overdue request may move to a full window. So may an answered one with more than 4 s of queue, because a falling estimate explains any time.
- Only waits for the neighbor's upstream widen a window. A hop that has lost an overdue request gets one request at a time until one completes in time.

Two attempts were wrong. Slices from before the fault, valued at the fallen rate, hid the oldest request for seconds, so they are now
discounted when the hop turns out impaired. And applying the 4 s rule to unanswered requests moved whole backlogs from rejecting detours to a
saturated uplink, ahead of all turns.

The new timing exposed another delay in `FailedUplinkTest`: the retry of a quarantined parent failed 13 generations, whose urgent repetitions then
held a small object for 6 s. A router now repeats only one generation at a time as urgent.

The first version was incomplete, and its test passed by the luck of one timing. At 50 packets per second the estimate follows the collapse, so no
request becomes overdue, and the oldest one needs just under 4 s. It stayed for 4.3 to 6.3 s in 11 of 13 timings; an unrelated change exposed that.
Moving the requests of a hop that is marked as impaired did not help, because this hop is never marked. An answered request now also moves to a full
window if the rate has fallen below a quarter of that at its start, and it needs longer than the reply timeout. It then completes within 2.3 s in 19 of 19 timings.

## Cost

Each retry of an impaired link delays one generation by about 0.6 s.

## Test

`ImpairedLinkTest.GenerationsLeaveAParent` and `GenerationsMoveToAParentWhoseWindowIsFull`.
