# A regression: every late poll restarted the request

Case `slow_callback_hangs_fetch`, found by an independent model tester (review of the fixes).

**Symptom.** A fetch whose progress callback took over 1 s never ended.

**Cause.** The [fix for suspensions](resume-commits-superseded-version.md) asked again at each late poll, and so discarded every answer.

**Fix.** A late poll only sets a flag. The fetch asks again just before its commit, at most twice per content.

**Cost.** A third suspension within those round trips is not noticed.

**Tests.** The case.
