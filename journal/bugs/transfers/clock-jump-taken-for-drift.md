# A short jump of a clock was taken for a rate error

An independent model tester stopped a console together with its monotonic clock, as a paused virtual machine does. After a pause of 0.1 or 0.3 s, the console
often received 1 to 6 Mbit/s of a link of 30 Mbit/s for 3 s. Release 0.4.0, which does not follow the sender's clock, lost only the pause.

## Cause

`SenderClock` divided the jump by the seconds since the lowest delay of the other direction, and got a plausible rate error of 4 to 20%. Its correction then
looked like a growing queue. The backlog after the pause also had negative round-trip times, which wrap to 67 s. They raised the noise estimate to over 100 ms,
which hides any real drift.

## Fix

A wrapped round-trip time, or an abrupt change of both delays in opposite directions, clears the history. The samples of the next 0.5 s are ignored.

Real processes, 30 Mbit/s, 30 ms, 1% loss; a pause of 0.1 or 0.3 s every 3 s, for 20 s:

| Rule | Runs with a second below half of the rate |
|---|---|
| None | 6 of 8 |
| Opposite changes only. The backlog spreads a jump over several samples, so this missed many | 6 of 14 |
| Both, and the ignored samples | 0 of 8 |

A jump of 25 ms can be too small for either rule. With one every 3 s, 2 of 8 runs still had a second below half of the rate.

## Tests

`SenderClockTest.ShortJumpIsNoRateError`, `SenderClockTest.WrappedRoundTripTimeDoesNotHideALaterDrift`.
