# A mistyped year released a build at once

Found by an independent model tester.

**Symptom.** `release --at` with last year's date released the build for good, and printed that the origins would release it at that date.

**Cause.** Any past time counted as an overdue release.

**Fix.** A time that is over 24 hours in the past exits 2, unless it is the scheduled one. That includes the start of 1970, which was the value for an immediate release.
A name that has become public is reported as released. Two tests with fixed old dates now use the previous hour.

**Test.** `test_release_time_of_over_a_day_ago_is_refused`.
