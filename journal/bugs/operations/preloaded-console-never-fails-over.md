# A preloaded console never left its failed router

Case `preloaded_console_never_fails_over`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** After its download, `fetch --preload --wait` missed the release if its router crashed, paused or lost the origins, although its path had
a second router. `968c958` has the fault too.

**Cause.** A fetch with a manifest and no requests counted as idle, which postpones the stall of a path for ever. That included the wait for the
release.

**Fix.** That wait is not idle. Like a wait without a preload, it stalls unless its router reaches the origins.

**Cost.** None known.

**Tests.** The case. The tester saw it fail in each run before the fix.
