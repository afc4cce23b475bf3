# Distant origins never made a scheduled release

Cases `distant_origins_never_release_after_restart` and `distant_origins_never_release_at_short_notice`, found by an independent model tester (history). `968c958` has the fault too.

**Symptom.** Origins over 100 ms apart never released a name that was due when they started, or that was scheduled less than 2 s ahead.

**Cause.** From 2 s before a release, a read of the clocks starts every 100 ms. Only the latest read with a report gave samples, and the origin's own report arrives at once. Every remote report thus belonged to an
older read. An origin without samples from before that period had no agreed time for good. All tests had a round trip of 4 ms.

**Fix.** The order of reads counts per origin: its sample is that of the latest read that it has answered.

**Cost.** None.

**Tests.** The cases, and `DistantEmbargoTest`.
