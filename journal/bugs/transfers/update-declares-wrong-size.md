# An update declares a wrong size, and keeps the deadline of that size

**Symptom.** On real processes, beside seven consoles at a port of 80 Mbit/s (one run each):

| Fetch | Equal shares | Ordered, before | Ordered, after |
|---|---|---|---|
| A delta of 25 MB for a tree of 230 MB | 20.7 s | 44.6 s | 12.5 s |
| A tree of 220 MB that compresses to 21 MB | 18.0 s | 9.9 s | 10.1 s |

**Cause 1.** The console multiplied its missing output bytes by the ratio of received to verified bytes so far. Frames compress very differently, and
received generations count before their frames are decoded. So the first fetch declared about 200 MB. We first took the second one's lead for too small a
declaration, but it is unchanged by the fix: a short fetch has an early deadline.

**Cause 2.** The first fetch then corrected its size, which finished it in the router's model. The router projected deadlines only for unfinished fetches, so the
console kept the deadline of 200 MB. A channel that switches to a smaller version during a wait has the same effect.

**Fix.** Each batch of frames announces its number of generations, and the fetch declares those. A fetch that is finished in the model is due now.

An update also declared nothing until it had verified a byte, which the first round of a chain of deltas never does. Five such updates of 89 MB at a port of 100 Mbit/s
ended after a mean of 36.3 s, and now after 29.0 s.

Later batches are not known yet: further rounds of deltas, and the new data after them. For the model, they are consecutive fetches, which delays nobody. But the
expected finish that the console shows covers only the current batch.

The tests are `UpdateDeclaresItsAnnouncedGenerationsBeforeItVerifiesAByte`,
`BatchAnnouncesEachOfItsRequestsAtItsStart` and `ServesAWaitingConsoleWhoseSizeFallsBelowItsEqualShareSoFar`.
